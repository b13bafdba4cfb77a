# Messages whose taker is a child, is reopened, or works between its waits

Date: 2027-01-01
Status: current, but [extensions](2027-01-01-message-extensions.md) have replaced the refusal by pace, and mend what was left.

[The edges](2027-01-01-edges.md#messages) listed three ways in which an acknowledged message could lose to a timer or to its time to live. [Dating waits back](2027-01-01-message-lag.md) had been
tried for two of them and removed. Nothing here changes the contract, the time at which a wait counts as opened, or a rule on expiry in any checker. The options that lost were weighed on paper.

## A deadline on a call

A child took a message that had been acknowledged earlier, and ended. An outage held its result up, the parent's timer fired, and no journal said so.
`TestAParentsTimerNeverBeatsAnAcknowledgedMessageWithoutANote` lets the deadline come after each number of envelopes, and failed for all four of its models.

| option | why not |
|---|---|
| Note the miss when the late result arrives | Both journals may have ended by then. |
| Note it at every timeout of a call | The note would say nothing. |
| The timer asks the child first | It would be late in every outage, which breaks P5. |
| The child asks its parent before it ends, so that one of the two journals is still open | It costs a round trip, and the message would still lose, only with a note. |
| **Start the child in its parent's slot** | |

The result then reaches the parent in the commit that takes the message, so the message wins. What can still lie between them is the shard's own outbox, which the timer reads as it fires (`shard/call_deadline.go`).

The price is that a tree of calls under one deadline is neither spread nor split, which [the first design](calls.md#where-a-child-runs) had avoided for all calls. Calls without a deadline spread as before.
A call that gets its deadline from a migration may have its child anywhere, so its timeout always has the note.

Three tests relied on such a child being elsewhere. The scripts `call_fails` and `call_interrupted` now use other boundary events, so that they still cross shards. In the simulation's families,
most runs end a household's patience with a message for the same reason, and the others keep the timer. `TestAMessageThatEndsAChildIsAcknowledgedOnlyOnceItHasBeatenTheParentsTimer` used to
skip the parents whose child was on their own shard, and now demands of all twelve that nothing is taken or acknowledged while the parent is cut off.

## A wait that is reopened

A signal on a wait's boundary closed it and led straight back to it. The message on its way to the first wait was judged against the opening of the second, and expired.
The earlier entry thought that waits with a deadline were safe. They were not: the closing released the held acknowledgement before the mailbox heard of the next wait.

Letting the second wait inherit the first one's claim would be a kind of dating back. Instead the existing rule does the work, that a message does not expire before it is acknowledged:

- The model marks the waits that something else can close on the way to another message wait, and their publications are held. Names are not compared, so some are held needlessly. The main job's wait is not marked.
- The closing of such a wait names its successor, so the mailbox never sees the instance absent, in whatever order the envelopes arrive.
- Held messages are released only when the process has no wait left. Before, a plain wait that followed lost them.

## A loop that works between its waits

Holding acknowledgements would make a worker that publishes wait for itself, and would answer 504 for days during a user task. [No rule can be exact](2027-01-01-edges.md#proofs), so the mailbox measures how long
the loop takes for one turn, and refuses a message that would queue for more than half its time to live (`shard/message_pace.go`). The earlier entry had dismissed this, because it does not cover the first burst.
It does cover everything after that, and a refusal is never a wrong answer.

In a test on three shards with a simulated clock, messages lived for 5 s and were sent for 15 s, the job took 100 ms, and envelopes moved every 20 ms.

| sent a second | the key is on | before: acknowledged | before: not taken | after: acknowledged | after: not taken |
|---|---|---|---|---|---|
| 100 | the instance's shard | 1,500 | 1,299 | 175 | 0 |
| 100 | another shard | 1,500 | 1,333 | 145 | 0 |
| 600 | the instance's shard | | | 242 | 67 |
| 600 | another shard | | | 180 | 35 |
| 2,000 | the instance's shard | | | 522 | 347 |
| 2,000 | another shard | | | 362 | 217 |

The losses at the higher rates are what was accepted before the pace was known. That takes two turns, because a mailbox with only one message stores nothing for this, which spares the main job.
Refusing during those turns would refuse messages for every instance that does not come back.

The first version took any subscription that reached an empty queue for the loop's return. The simulation's rule `only-starts-shed` caught it refusing messages for a loop that comes straight back,
after a late copy of an old opening. A turn now ends only with a later wait than the one that left (`TestALoopThatComesStraightBackHasNoPace`). That rule allows a refusal only behind 16 other messages, and
this one can come behind fewer. No workload of `verify` publishes to a loop that works between its waits, so one that does will need that figure looked at.

## What is left

Messages that were acknowledged before the key's shard heard of an instance's first wait can still expire before its later waits. Two sentences of P2 contradict each other there, as
[proof 6](2027-01-01-edges.md#proofs) shows.
