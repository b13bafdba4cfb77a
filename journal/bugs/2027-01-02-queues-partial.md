# `millrace queues --json` gave a partial answer as a whole one

**How it showed.** With 30 jobs waiting and no shard led, it printed `[]` and exited with 0.

**Cause.** Only the table mentioned the shards without a leader.

**Fix.** The command prints what it has and then fails, naming those shards, as the other lists do.

**Test.** `TestQueuesThatLackAShardFail` in `cmd/millrace`. It fails without the fix, and the reproduction now holds.

**Cost.** None.

**Review.** An independent review ran the reproduction again, which holds, and found [five more commands](2027-01-02-partial-answer-succeeds.md) of the same kind.
A third ran it against real nodes with two of three killed, and it failed as it should.
