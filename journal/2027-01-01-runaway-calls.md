# Letting a cancellation overtake a tree of calls

Date: 2027-01-01
Status: current

## The problem

A process that calls itself twice could not be stopped. A cancellation descends one level for each round trip between shards, and the
tree gains one level in the same time. The cancellation therefore stayed a fixed number of levels behind, and each level was twice as
large as the one before. `TestCancellationOvertakesAProcessThatCallsItselfTwice` shows this without any timing.

## The options

Only the last was built. The others were weighed on paper.

| option | why not |
|---|---|
| Send cancellations before calls | It only helps on a shard that has cancellations to send. The front of the cancellation is small at first, so most shards would keep growing the tree. |
| Have a leader hold a tree's calls back for a while after it has seen a cancellation in that tree | A healthy tree whose calls often time out would be starved. |
| Tell every shard of every cancelled instance that has children | One cancellation would be work for all shards, even for a parent with one child. |
| Carry all the ancestors in each call | That is exact at every level, but takes up to 16 KB for each call. |
| **Carry the top call, and let the cancellations spread the news** | A call cancelled further down is not covered. |

The top *call* is named, and not the top instance, so that a deadline on that call stops its tree as well, and leaves the trees beside it alone.
Cancellations also have some room beyond the outbox sender's window, which a runaway process keeps full of calls.

## Measured

Three nodes shared two cores, and the tree grew for 20 s to 536,000 active instances. After the cancellation it had 388,000 at 10 s, 204,000 at 20 s,
58,000 at 30 s and none at 40 s. Another process's timers were at most 1.4 s late. Ending an instance costs about as much as starting it did.
