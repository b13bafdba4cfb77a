# Messages in line for an instance that comes back, indirect deadlines, and correlations

Date: 2027-01-01
Status: current

Six of the [open edges](2027-01-01-edges.md) lost an acknowledged message, never gave an answer, or seemed to break P7. This entry settles them.
The options that lost were weighed on paper, except for the refusal by pace, which is in commit `91f12ad` as `internal/shard/message_pace.go`.

## Messages in line

P2 says that a message is kept for its time to live if nobody waits. It also says that an instance which keeps coming back takes messages as fast as they are acknowledged, or the sender is
refused, on whatever shard the key is. The mailbox [estimated a loop's pace](2027-01-01-message-takers.md#a-loop-that-works-between-its-waits) and refused what would come too late. That lost messages in four ways:

- It knew nothing during a loop's first two turns. At 2,000 messages a second, 347 of 522 acknowledged ones expired.
- It ignored turns of over 10 s.
- It stalled a worker that published to its own loop, and 25 of 30 messages expired meanwhile.
- While the key's shard had not heard of an instance's first wait, only that wait kept its claim.

| option | why not |
|---|---|
| Tune the pace | Any estimate loses what it guesses wrongly. |
| Hold a start or a job result until the key's shard has heard of its wait | It mends only the last case, and not for a wait that a timer opens. Starts would be unknown whenever another shard is down. |
| A looping instance keeps a claim to every message, for up to the dedup window | The time to live would mean nothing. Take a model that waits for "approve", has a user task, and goes back to wait. A second click on "approve", with no time to live, would approve the next version a day later. Camunda drops it. |
| [Date waits back by the lag](2027-01-01-message-lag.md) | It moved one end of a wait and not the other, and no checker could judge it without trusting the engine. |
| **A message's time to live begins again whenever a wait that had a claim to it closes, and its instance may come back** | |

Under the last rule, a message expires only if the process has no wait for it during the whole of its time to live. That is still "kept for its time to live if nobody waits". What no longer counts is the time
that a message spends in line behind others, or on its way between two shards. Camunda counts the first of these, so Millrace delivers some messages that Camunda would drop. P2 asks for that. An instance that comes back
much later finds what it would find in Camunda, apart from at most one more time to live.

The rule meets what [the earlier attempt](2027-01-01-message-lag.md#what-a-next-attempt-must-handle) asked of a next one. No wait is dated back, so no deadline has to move. Both of its counterexamples have an absence that is
longer than the message's time to live or that the status shows as `BUFFERED`. The rule uses only times that are in the journals, so a checker works it out for itself. A status follows the extensions,
and goes from `EXPIRED` to `DELIVERED` only where it did before, behind a wait of which the key's shard had not heard. The contract's "moment the wait opened" is now that of the first of the waits that keep a message alive.
This is the other choice in [proof 6](2027-01-01-edges.md#proofs), the one that loses no message. Proof 7 assumed that a message cannot outlive its time to live, and is void.

A mailbox stores up to 16 *stays* for each process, and works an expiry out when it needs one (`shard/message_extension.go`). The extension [at first](#every-way-back-and-one-instance) belonged to the process and not to the instance, because the
queue of subscriptions and the cursor relied on one order of claims. Only waits that the model can reach again extend anything, so a model that takes one message behaves as in Camunda.

### The bound

A line is full at 2,048 messages, if its first has outlived its own time to live. Publications are then refused. A worker that feeds its own loop, and repeats a refusal before it completes its job, would stand still until the line had expired.
No design bounds the line, lets such a worker go on and loses nothing: the worker can publish more than any bound before it completes. So the bound gives way. Refusals end halfway through the first message's extension.
A loop whose turns take more than half the time to live therefore slows its senders only in part. Its line is then bounded like any other buffer of messages, by the disk.

### What failed on the way

- The first version kept only the lengths of absences, and needed an instance's departures in order. `TestAMessageInLineExpiresOnlyIfItsTakerStaysAwayForItsTimeToLive` found two orders of envelopes that passed a message over. Stays can be added in any order.
- An opening carries the instance's unconfirmed earlier updates. When those could queue a closed wait again, the opening was never confirmed, which `FuzzStorm` found as a hang.

That test holds envelopes up at random, and then checks from the journal that each wait took exactly the oldest message that the rule leaves alive. It has six models, and passed 3,000 rounds of each.

### The checkers

`expired-reaches-nobody` and the same rule in `FuzzStorm` forbade these deliveries, so they had to change. In `verify`, message waits that follow each other with no time between them now share the opening of the first.
That excuses no wait after any absence. `taker-gets-message` uses the same opening, so it now demands each delivery that the other rule has come to allow. `FuzzStorm` works the extensions out from the journals.

At first an extension held for the whole process, which that rule does not allow. In one run of the simulation, an outage held up four messages for a loop that had opened in time. The loop took three, and the fourth went to
a second instance that had begun to wait meanwhile. `6ef5c99` let the rule allow that, and [a review](2027-01-01-review-of-changed-tests.md#messages-that-outlive-their-time-to-live) took this back, because P2 does not.

### Instances that share a key

Two instances of one process can wait for one key while the key's shard has heard of only one. At first, a message that this one had passed over as expired was never extended for the other, because the first might
already have taken a later message. `TestInstancesThatShareAKeyLoseNoMessageThatEitherWouldTakeAlone` showed that this loses messages: it failed within 26 rounds for each of its six models, and now passes 2,500 of each.

| option, weighed on paper | why not |
|---|---|
| Renew the message at the end of the line | Both instances could get it after a later one. |
| Extend a message only by each instance's own stays | A stay that is known early cannot be kept for every instance that might turn out to be hidden, without a row for each. Every loop would pay for that. |
| Keep the last position of a few instances in the mailbox's row | One instance too many brings the loss back. |
| **A row for each instance with the last position that it took, once the process has skipped any message** | It costs a mailbox nothing until a message has expired in it. |

The cursor then waits in front of such a message, while the instances that have overtaken it are served from their own positions (`shard/message_overtaken.go`). Their stays do not extend it, or else it would hold the cursor for ever.

### Every way back, and one instance

An independent check put 12 messages of 1 s in line for an instance that waited every 0.3 s. A plain loop took all 12. Five other models took between 1 and 4, for three reasons:

- The model was searched only for cycles through the wait. A timer cycle, an event subprocess or a fork on a loop sends it one token after another without any such cycle.
- A wait that takes a message from the instance's inbox opens and closes in one step, and the mailbox never heard of it.
- In the fifth model each wait was a new child's.

Marking more waits would have let other instances take expired messages in more models. So the extension had to become the instance's own first.

| option, weighed on paper | why not |
|---|---|
| Drop the analysis, and let every departure extend | A process that waits once would show expired messages as `BUFFERED`, and their repeats would not renew them. Every shipment would also send the time of its departure. |
| Extend only once the instance has really come back | The status would read `EXPIRED` and then `DELIVERED` without any lag. |
| Count a child's stays as its parent's | Another instance would take an expired message, which `expired-reaches-nobody` forbids. |
| Keep the stays of a few instances in the mailbox's row | One instance too many would lose its extensions or share them. |
| **Mark each wait that more than one token may reach, and keep a row of stays for each instance** | It costs one more row to write at a departure, but only while messages are in line. |

A token becomes several only at a fork or a non-interrupting event, so the analysis starts from those (`bpmn/recurrence.go`). It marks too much, such as a wait behind an exclusive merge that follows a parallel join.
Such a mark delivers nothing to anybody. It only keeps a message that is in line `BUFFERED` for one more time to live.

An instance's own stays decide what it may take. The consumer's stays remain as the bound for the cursor, the status and the sweep. An instance without a claim passes a message over like one that has overtaken it, so the search of the queue
that [shared keys](#instances-that-share-a-key) needed finds the right taker. `FuzzStorm` and `TestInstancesThatShareAKeyLoseNoMessageThatEitherWouldTakeAlone` now judge each delivery by the taker's own stays.
They passed 150 seeds, and 1,500 rounds of each model. The scripts `message_extended_*` show the mended cases, and `message_not_extended_for_children` shows the one that remains.
`BenchmarkShipment` has the same commands, envelopes, log bytes and allocations as before.

The same check found that the repeat of an extended message renewed it, so that two repeats could exchange two messages that had never expired. A repeat now renews only a message whose status is `EXPIRED`.

## A message behind another

Extensions work within one mailbox. An instance that waits for "paid" and then for "sent" has two. Both publications were acknowledged while its shard was cut off from the key's. Afterwards it took the first,
opened its second wait too late, and waited for ever. On the key's shard it would have taken both, so the place of the key decided, against P2. No edge listed this. `TestAMessageDoesNotExpireBecauseTheOneBeforeItWasHeldUp` shows it.

The acknowledgement of the first message now waits until it is taken, if the model lets any message wait follow. This replaces the narrower rule for a loop that is still taking earlier messages.
It cannot deadlock a worker that feeds its own loop, because only a wait that is open holds anything back. The price is three commits instead of one before such an acknowledgement, when the two shards differ, and a 504 in an outage.
Holding back only for a wait that follows at once would be cheaper, but loses the message if a short job lies between the two. Extending across mailboxes would need a departure to be sent to keys that the instance has not computed yet.

**Two sentences of P2 contradict each other in what remains.** One judges the time to live "against the moment the wait opened", and keeps a message only that long "if nobody waits". The other says that "where a key is stored does not decide whether its messages expire".
Let the outage begin before the key's shard has heard of the wait for "paid". That shard must then acknowledge both messages, by [proof 6](2027-01-01-edges.md#proofs), and the wait for "sent" opens after its message has expired.
The first sentence forbids the delivery, and the second demands it. The first prevails here. To deliver, every wait would have to be [dated back](2027-01-01-message-lag.md) by whatever had delayed its instance, and that delivered messages for which nobody had waited on any timeline.
The status reads `EXPIRED`, which is true, and a repeat renews the message.

## Indirect deadlines

A timer in a child could end its parent's or a sibling's wait, and so could a timer that threw a signal. Reading the model for these showed a third case that was not listed: a timer inside a subprocess, or at the end of a process, closes
the message events that are attached to it. In all of them the publication was acknowledged at once, and could lose without a note.

The model now marks each wait with what can end it: a timer, a child or a signal (`bpmn/deadline.go`). A marked wait has a deadline like any other.

- **The note is written at the end of the step that closes the wait.** It used to be written for every marked wait whenever such a timer fired. With children as causes, each of 1,000 results would have read all 1,000 waits.
- **A sibling learns of the deadline, but still runs on any shard.** No timer competes with its result, so taking the message is enough. Keeping it with its parent would have put every multi-instance call with an error boundary on one shard.
- **A child ends other paths only in a model that forks.** Otherwise every call before an error end event would hold acknowledgements back.
- **A signal counts only within a tree of calls, or in a model that has both a timer and a throw.** Counting all signals would make the main job's message cost three commits. A signal from an unrelated instance is like one from a client: it is no deadline of the taker.

## Correlations

A correlation whose wait closed under it got 504 for good, because a wait of which the mailbox had not heard might still take the message. Nothing forces the mailbox to keep it, since its sender has had no answer.
The node now publishes it again when it reads `EXPIRED`. If the mailbox has no receiver and no offer under way, it deletes the message and refuses it in the same commit, so the 404 is true. Script `message_withdrawn` shows this.

## Signals that start a process, under overload

P7 says that "a start is any request that would create an instance, a message or a signal included", and that starts are refused first. So such a signal has to be refused, and the refusal is true and reaches nobody.
Delivering it and postponing its starts, as for a thrown signal, would accept starts without a bound. The entry has moved to the edges that cost only time.

## What it costs the main job

No wait follows the main job's message, so it leaves no stay and is acknowledged after one commit. `BenchmarkShipment` in `shard` shows the same commands, envelopes, log bytes and allocations as before.
In eight alternating runs on a busy machine, the median was 43.3 µs a shipment before and 43.4 µs after, with a range of 33 to 50 µs. Two earlier pairs of runs were 11% and 19% slower after, which is within that noise.
With the changes for shared keys and for a message behind another, the medians of 25 shorter alternating runs were 37.9 µs before and 38.2 µs after, with a range of 30 to 62 µs. Six longer runs gave 27.5 and 29.8 µs.
