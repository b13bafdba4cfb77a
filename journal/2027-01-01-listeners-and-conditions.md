# Listeners, ad-hoc subprocesses and conditional events

Date: 2027-01-01
Status: current, except that `canceling` listeners and conditional starts [are now served](2027-01-01-last-gaps-to-camunda.md)

## The problem

A quarter of Camunda's recent example models were refused, and these three features were among the reasons. None of them may slow a model that does not use it, or let
one step do unbounded work. Camunda's public documents and its open-source clients were the specification. The alternatives below were weighed on paper, and not built.

## Listeners

**A listener's job belongs to its element's token.** The token records which listeners it is running, in two bytes that were padding before. Retries, back-offs, incidents,
paging and termination then need no new code. The alternative was a hidden child element for each listener. It needs no state in the token, but every count, search, modification
and migration would have had to hide those elements.

The root token cannot hold a job: snapshots, paging and the pause timer all rely on that. So the process's listeners run on its start event and on its last token. The price is that
the journal shows their jobs at those elements.

**A change of a user task is acknowledged before its listeners have run.** Camunda holds the reply, and answers a denial with 409. By our contract a 409 means that nothing was stored, but by then
the proposal and the listeners' jobs are in the journal.

**A `canceling` listener is refused.** It would have to hold up a termination, and terminations take one step so that no remnant can still take a message. A job that outlives its task
would not block anything, and so would not be what the model asks for.

## Ad-hoc subprocesses

Each activation gets a scope of its own, and its first element waits in the queue of arrivals, so a step can pause between any two. The output collection is an ordinary variable, because a worker reads and resets it
between paths. It is therefore journalled whole for each path, unlike that of a multi-instance activity.

## Conditional events

One variable can affect 25,000 waits, and each check is an expression, so the checks must be able to pause.

| option | why not |
|---|---|
| The fold marks each affected wait when a variable is written. | A replay would have to read every page of a wide instance, and replays are not charged. |
| Journal each check, before and after. | Two events for each false condition, at every change. |
| Check in the live step, and journal only what is left at a pause. | Chosen. A false condition leaves no event, and a replay evaluates nothing. |

Only the variables that some condition of the model mentions are compared, and only while a condition waits. A local change walks only the tokens inside its scope.
Conditional events can trigger each other without passing a flow, which is where a nearly full disk stops other loops. They therefore have a stop of their own.

A conditional start of a process is not served. One request may start instances on several shards, and would need the bookkeeping of a signal to be refused or acknowledged as a whole.

## What a shipment pays

A shipment uses none of these elements. Together with the other changes from `d6824da` to `c14e87f`, they raised the median of its CPU time from 211 to 218 µs, or by 3.3%. [Performance](runs/performance.md#what-the-features-cost) has all nine pairs of runs.
