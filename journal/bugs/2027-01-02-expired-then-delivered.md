# A message's status reads EXPIRED and later DELIVERED

**How it showed.** A timer opened a wait during an outage between two shards. The message's status read `EXPIRED` until the outage ended, and the wait then took it.

**Cause.** The key's shard answers from what it knows, and cannot tell a wait that it has not heard of from no wait at all. A request that opens a wait is now held until the mailbox knows, so only timers, and requests that are not acknowledged yet, are left.

**Fix.** A read that finds a message past its time to live asks every shard for waits of which the mailbox has not heard, in [the same rounds](2027-01-02-timer-message-signal.md) as publications do. Only then is the message marked as expired.
The mark is stored, so a later outage cannot make it read as buffered again.
The extensions of a message count even if a later wait has skipped it, because a wait that is not yet heard of can still claim it by one.

**Test.** `TestAMessageThatWillBeDeliveredDoesNotReadExpired` and `FuzzAnExpiredMessageIsNeverDelivered` in `internal/shard`, and `TestAMessageReadsExpiredOnlyOnceNoWaitCanTakeIt` in the simulation, fail without the fix. Both forms of the reproduction hold.

**Cost.** The first read of an expired message takes a round and a commit. While any shard is down it takes 2 s, and says `BUFFERED`. A skipped message that was extended reads `BUFFERED` until the extension is over.

**Review.** Reads that waited for a dead shard used up the room of all other reads, and now share the bound of the publications that wait. The rest was read, and the simulation's test was run at more seeds.
A later run of the fuzz target found the case of the skipped message at seed 8800059, which is now among its inputs and fails without that part of the fix. With it, 3,000 new seeds pass.
A second reviewer kept that part, and added `TestASkippedMessageReadsExpiredOnlyIfItsExtensionEndedBeforeItsTakerCameBack`, which fails without it, as the seed does.
Of about 23,000 messages that expired beside six kinds of loop on a healthy network, none read `EXPIRED` later for it, and all were swept. The sweep and a republication do not use the new rule, which reads at most one row for each process.
