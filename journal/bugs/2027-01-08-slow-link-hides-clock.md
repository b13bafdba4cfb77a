# A slow link hides that a mailbox's clock is behind

**How it showed.** In the simulation, the link between an instance's shard and its key's shard took 300 ms each way, and the clocks of the key's shard were 200 ms behind.
A client close to both read that a wait was open, before any reply had said so, and published a message without a time to live. The message expired, and the wait stayed open.

**Cause.** By the clocks, the message had expired 190 ms before the wait opened. No round trip on that link can show that they differ, so they are trusted.
The loss needs all of these: the clock is behind by less than the shortest delay that the two leaders have seen, the mailbox has not heard of the wait, and the message expires within that difference of the wait's opening.

**Why no rule about the times will do.** The two shards see exactly the same if the clocks agree, the link takes 100 ms there and 500 ms back, and the message did expire 190 ms before the wait.
So any rule that saves this message also lets a wait take an expired one while the clocks are good. [The journal](../2027-01-08-core-in-simulation.md#clocks) has the experiment.

**Fix.** [The sender waits out the doubt](../2027-01-09-waiting-out-the-doubt.md). That entry has the cost. The independent check of clients' recorded requests at `41c8fb7b` had shown the loss on real nodes.
[The first moments of a delay](2027-01-09-sudden-delay-hides-clock.md) are a bug of their own.

**Test.** `TestALastingDelayDoesNotHideThatAMailboxsClockIsBehind` and `TestASenderWaitsOutAnOffsetThatASlowLinkHides` in `internal/testing/sim/clock_offsets_test.go`.
