# The last gaps to Camunda's models and reads

Date: 2027-01-01
Status: current

## The problem

A check of our coverage against Camunda 8.9's public documents and its generated clients left six gaps. Each had been put off because it seemed to break one of our
bounds. The alternatives below were weighed on paper, and not built.

## Canceling listeners

A termination took one step, so that no remnant could take a message. A listener that blocks needs the task to stay.

| option | outcome |
|---|---|
| End the task at once, and let the job outlive it. | It blocks nothing, and a cancelled instance has no token for the job. |
| Terminate element by element, as each becomes free. | The other elements would go on taking messages meanwhile. |
| **Close all waits in one step, and keep only the task and the scopes around it.** | Chosen. The reason for the single step still holds. |

The event that caused the termination counts the tokens that it waits for, and each of those names it. So a listener's completion looks at no other token, however wide the instance is.
P10 lets an operator stop any instance, and a worker that never comes must not prevent that. A second cancellation therefore skips the listeners.

A parent does not wait for the listeners in its child. It would need one more kind of envelope, and an outage of the child's shard would then hold up the parent's timer path.

## Conditional start events

We had feared that one request would start instances on several shards. It need not: they all start on the shard of the request id, as those of a signal start on the shard
of its name. That shard evaluates the conditions too, within the entry's budget, and a row lets it go on in later entries. Evaluating on the node would keep false conditions out of the log. But the node
would have to parse every such model, and a repeat must go to the shard in any case, for its first answer.

Writing this found a defect. A timer start event with an expression took its seed from whichever instance had run last. On a shard that had run none since it was opened, that was a panic
(`TestATimerStartEventCanHaveAnExpression`).

## A start cycle that began in the past

Camunda documents that it fires at once, and counts the period from then. We now do the same, and take "then" from the catalog's record of the deployment. A shard that
hears of the deployment late thus still owes every turn since, and a start that passes during an outage keeps its times. The price is Camunda's: each new version of
`R/2020-01-01T09:00:00Z/P1D` fires at once and moves the time of day. Cron does not.

`verify` demanded that every turn be on the beat of the start time. It now also accepts a first turn at the time of the deployment, if the start may have passed by then. In return, the first cycle of a process may no longer
begin at a later beat otherwise.

## Variables of 1.5 MB

The contract gives 1 MiB as a default, so that stays, and `--max-variables` raises it to at most 1.5 MiB. A shard cannot know a node's flag. The tests that bound a log entry therefore all use the larger size now, and pass with their bounds unchanged.

## Reads

**`$or`** is one more kind of condition, with the greatest verdict of its alternatives. The index answers it with the union of each alternative's most selective terms.

**A variable's key** must fit 63 bits, because Camunda's Java client parses it as a `long`.

| option | outcome |
|---|---|
| A row for each variable. | Every write would pay for it. |
| The scope's key and a hash, in the 25 digits that the OpenAPI document allows. | The Java client could no longer search variables. |
| **The slot, 12 bits of the instance's key, and a hash of 33 bits.** | Chosen. A read lists the slot, which has about 300 instances among 80 million, and loads those whose bits match. |

**A decision instance** has its inputs and matched rules in Camunda, and only its result in our journal. Storing them would make each evaluation dearer. So a read replays the journal up to that event and evaluates the
decision again, with the same variables, time and seed. A later release that changes FEEL could explain an old result differently.
