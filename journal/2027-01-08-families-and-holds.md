# Families, one queue and holds

## The problem

At `55b86ba7` a message that came before its wait cost a commit on every shard, and failed while any shard was down. The
same core lost messages and gave wrong answers without any fault, and each request of the main job took three commits in
a row. A round of mending case by case had taken the known issues from 35 to 48. Two things caused most of them. An input
was acted on as it arrived, even in the middle of another's work, so the interpreter predicted that work and undid wrong
predictions. And the waiting was on the side that knows least: a mailbox cannot know which shard has opened a wait.

[The architecture](../internal/shard/README.md#call-trees-reply-barriers-and-time) has the five rules that replace this. They come from a
design that an executable model had checked. This entry records where the engine departs from that design, and why. The
interpreter, signals and calls have entries of their own.

## Where the engine differs from the model

**An offer does queue.** The model answers every offer at once, with `busy` if need be, because two families can each keep
busy the mailbox that the other waits for. But the commonest race is harmless: two waits open together, and the offer
for one arrives before the receipt for the other is logged. Declining costs two more round trips there, and a family that
waits for a dead shard would decline for as long as the outage lasts. So an offer waits in a lane of its own. It is declined
only when it has waited half a second for an *older message*, which is the only wait that can form a cycle. The script
`message_owed_in_order_of_keys` has the case.

**The answer to an offer is still an envelope.** In the model the receipt is the only answer, and a repeated offer is
recognized from the taker's journal. That fails once the journal has gone: a mailbox that is down for longer than the
retention would give the message to a second instance. The update that says what was taken stays in the taker's outbox
until the mailbox has it, however long that takes. The receipt repeats it only so that the leader can reply a commit
earlier. The main job thus keeps its three envelopes. Carrying the update in the receipt, and sending it only if that is
lost, would save one, and has not been tried.

**Clocks are trusted until a round trip shows that they differ.** The model converts a late wait's time with the earliest
bound that a round trip allows. Our round trips include a commit, so that bound is several milliseconds early even with perfect
clocks. That is longer than a client needs between two requests. A message with no time to live, published just before a
start, would then often be taken. This was argued and not built.

**A hold is a counter with a name, and the name is computed.** A request's hold is a hash of its target and its id, so a repeat
finds it without any table of requests. A hold that ends within its command is never written. All its parts lie in one
slot, so splits need no code.

**The second receipt is an envelope.** When the first receipt says that the receiver's hold stands, a `Settle` takes the
envelope's place in the outbox. That survives a change of leader with no new mechanism. It costs a commit more than the
model's unasked receipt. For an offer the leader therefore asks at once, without logging the first receipt, so a publication
whose taker opens another wait takes the model's three commits in a row.

**A suspended member's inputs are a lane that opens at the resumption.** Moving them back into the family's queue would be
unbounded work in one command.

**The work ahead of a timer shares one bound, with a floor.** The first draft stopped every run once the shared bound was
used up. Ten thousand queued timers with modest work each would then have become incidents only because they had been
queued. Each run may therefore still do one step's work. Time stops a run only while that is throttled or waits for a file.

**A message that lost to a timer stays owed.** The family remembers the span of the wait that was passed. Its next wait for
that key claims from the beginning of that span, with a gap for the time in which it had no wait. The first idea, to
lengthen the message's own time to live, would have let other instances take an expired message.

## What it costs

The main job takes as much CPU time as before, and its slowest requests are a commit shorter. These are three runs of each
build in turn on a quiet machine of 32 cores (AMD EPYC), with `millrace bench shipments --nodes 3 --cpus 0-15 --rate 6000
--duration 30s --residents 50000`. No answer was wrong.

| Build | CPU time for a shipment, µs | A publication's median, ms | Its p99, ms | A start's p99, ms |
|---|---|---|---|---|
| `55b86ba7` | 369, 386, 372 | 45, 48, 47 | 130, 120, 110 | 61, 57, 53 |
| `1f8d9302` | 367, 392, 327 | 37, 41, 33 | 81, 103, 61 | 51, 61, 40 |

An early publication costs 1.1 log entries on 12 shards and on 96.

An instance whose every input opens a new message wait now takes one input for each round trip, where it used to take them
as fast as they came. `TestABusyInstanceAcknowledgesEachRequestInItsTurn` offered one request every 30 ms and expected half
to be acknowledged meanwhile. It now expects a fifth. This follows from rule 2, since the new wait may be owed a message.
The items of a parallel multi-instance are exempt.

Two known issues end only by the contract's new wording, and behave as before: `taken-after-time-to-live` and
`loop-falls-behind`. Their tests now require that behaviour. `endless-work-holds-reply` was wrongly called fixed, because a run is bounded: a loop of throws takes minutes to reach that bound.

## Wrong guesses that tests caught

- A wait's lateness was sent to the mailbox and ordered its queue, but was left out of its claim.
- A local update that replaced another kept the first one's hold for ever. The check that every script leaves no row behind found it.
- A resumption began the rest of the interrupted run with its own time, so the wait behind it missed messages.
- A timer was ordered against an owed message by its due time. A late timer then beat a message that had been acknowledged
  before it fired, which it never does on a confirmed wait. It now counts from when it joined the queue.
- Each timer waited a second of its own. A cycle of 0.2 s whose path waits on a dead shard then fell 14 s behind, on real
  processes. The second now includes the time spent behind other timers.
- A result that a suspended instance had queued overwrote an operator's later write. The write cannot simply queue, since it
  may be what mends the instance. So it is taken at once, and in its turn it sets again whatever has changed.
- Every wait that closed unconfirmed counted as passed, even if the input had come before its message. The next wait then took an expired message.

## Tests that changed

| Test | Change | Reason |
|---|---|---|
| `TestAStepOnAWideInstanceLoadsLittleOfIt` | It measures from the first snapshot after the items were made. | It had depended on the last of those steps happening to earn one. |
| `TestWhatIsCachedOfAWideInstanceChangesNoRowAndNoCost` | The cold replica applies the warm one's log. | Each used to make its own, and the warm one's cache of timers can ask for one empty batch more. |
| `TestARequestWithoutConsequencesIsAcknowledgedWhileAKeysShardIsDown` | The wait is confirmed first. | The contract now has requests queue behind an unanswered wait. |
| The tests of the horizon | Those of its cost and paging are gone. Those of order pass without it. `EXPIRED` is required to last only if nothing was under way. | The contract now lets `EXPIRED` become `DELIVERED`. |
| The tests of deadlines | They wait one second more. A timer in another item leaves no note, and the message stays owed. | The contract. |
