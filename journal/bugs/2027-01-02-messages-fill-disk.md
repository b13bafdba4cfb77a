# Buffered messages filled the disks to the last byte, and the space never came back

**How it showed.** Messages of 200 KB that nobody waited for were acknowledged until disks of 600 MB had no byte left. After all had expired, starts were still refused, also after a restart.

**Cause.** A nearly full disk refused only starts. Once it was full no checkpoint could be written, so no deletion reached it. Meanwhile the Raft log kept 256 MiB of released entries, and free space was measured only once a second.

**Fix.** While the disk is nearly full, a shard buffers only 4 MiB more of small messages that have no receiver, and refuses the rest. It also refuses variables or messages for the key of an instance that is filling the disk. Once half of the reserve is gone, the leader refuses every write of more than 32 KiB before logging it. Free space is measured after each megabyte of log. The released log stops growing, and is given up when a checkpoint fails.

**Test.** `TestANearlyFullDiskRefusesAMessageThatWouldOnlyBeBuffered` and `TestANearlyFullDiskRefusesVariablesWithoutEndForOneInstance` in `internal/shard/disk_guard_test.go`, and `TestLargeWritesAreRefusedOnceHalfOfTheDisksReserveIsGone` in `internal/testing/sim/runaways_test.go`, fail without the fix. `TestTheSpareEntriesCanBeGivenUpForRoom` covers the log. In the original reproduction the messages are refused in time, and the cluster recovers by itself.

**Cost.** On a nearly full disk, a message that comes before its wait has opened is refused once that allowance is used up, and has to be sent again. The first fix had no allowance, and the simulation showed that it broke P7. A large job result is refused once half of the reserve is gone.

**Review.** An independent review ran the reproduction again, which held. Signals of 30 KB still filled the disks for good, which is small-writes-fill-disk.
