# A slow link hides that a mailbox's clock is behind

**How it showed.** In the simulation, the link between an instance's shard and its key's shard took 300 ms each way, and the clocks of the key's shard were 200 ms behind.
A client close to both read that a wait was open, before any reply had said so, and published a message without a time to live. The message expired, and the wait stayed open.

**Cause.** By the clocks, the message had expired 190 ms before the wait opened. No round trip on that link can show that they differ, so they are trusted.
The loss needs all of these: the clock is behind by less than the shortest delay that the two leaders have seen, the mailbox has not heard of the wait, and the message expires within that difference of the wait's opening.

**Fix.** The loss needs a client to see the wait, and the instance's leader knows when that happens. It notes when it shows a slot, by a read, a job, a refusal or an envelope. A search or the feed shows them all.
A wait now counts as open from no later than the earliest time that the mailbox's clock can have shown at the first sighting. The bound comes from a round trip after the opening, since earlier ones can hide a drift.
A mailbox with a recent message that seems to have expired asks for the opening again, and the repeat carries that time. A new leader takes every earlier wait as seen. A read of one instance is held until the mailbox has replied, for at most half a second from the opening, so that merely watching changes nothing.

| Rule | Why it was not enough by itself |
|---|---|
| Always take the earliest bound. | With good clocks, every wait can take a message that expired a link's delay before. |
| Hold all that shows a wait until the unnoticed offset has passed. | That is unknown at first contact. Jobs, searches and the feed would wait for the slowest link, or for a dead shard. |
| Hold the acknowledgement of a message that meets no wait. | The mailbox does not know which shard's link will matter. |
| Backdate a wait that was seen, and hold nothing. | A client that polled the journal made a wait take an expired message with good clocks, in 2 of the 9 cases of `TestWithGoodClocksAMessageThatHasJustExpiredIsNotTaken`. |

The first and the last were built. The fix is the last, with the second for reads of one instance.

**Cost.** No row changes. A wait takes one more round trip if a message of its key has expired untaken in the last two seconds or so, or if over 16 came in that time and some are untaken.

**The limit that remains.** Consider two runs. In the first, the mailbox's clock is 200 ms behind, and a worker gets a job beside the wait and then publishes. In the second, the clocks agree, the link takes 100 ms there and 500 ms back, and the message was published 190 ms before the wait opened and the job was handed out.
Both shards see the same events at the same times of their own, so the message is taken in both runs or in neither. To tell them apart, the job would have to wait for the mailbox's shard, or the publication for every shard, and P9 forbids both.
So it is taken in both. P2 allows that, because it knows a wait's moment only to within the network's delay. Since a leader does not check what a search or an envelope really shows, that can also happen to a wait which nobody saw. It is listed among the limits as `seen-wait-takes-expired`.

**Test.** `TestALastingDelayDoesNotHideThatAMailboxsClockIsBehind` in `internal/testing/sim/clock_offsets_test.go` failed before the fix. The tests after it cover a drift, a job and the limit.
