# A message that a wait may yet take is unknown while any shard is down

**How it showed.** A publication got 504 although the shard of its key was live. Another shard had no quorum, and a deployed model had a wait for that name.

**Cause.** This is the price of [timer-message-signal](2027-01-02-timer-message-signal.md) and [unacknowledged-wait](2027-01-02-unacknowledged-wait.md). It breaks the promise that a call to a live shard is answered, and makes such publications depend on all shards, against P9.

**Why it stayed open.** We thought that no design keeps both. In one run the silent shard has no instance. In another, a timer there has just opened a wait for this message, which P5 does not let wait for the key's shard. The live shards see the same in both.
An acknowledgement in the second run lets the sender's next message or signal miss the wait that follows, against P2 and P3. Safety comes first, so there is none in the first run either.
The message is stored meanwhile, and any wait on a live shard takes it.
The same holds for a wait that a request has opened and that a worker or a reader has seen. Hiding such a wait from all of them until its mailbox has heard would only move the outage to jobs and reads.
A deleted process counts too, because its instances go on. That proof does not cover one that has none left, but no shard knows this of the others, and a count across shards was not built.

**Fixed** on 2027-01-08. The proof assumed that the next wait cannot collect what it has missed. Now it does, and it is the instance that waits for its key's shard.

**Test.** `TestAMessageNeedsOnlyTheShardsOfItsKeyAndItsTakers` in `internal/testing/sim/unconfirmed_waits_test.go`, and `footprint_test.go` beside it.

**Cost.** None.
