# One evaluation of conditions filled the disk and killed the node, again after a restart

**How it showed.** One request with 1 MB of variables made 5,000 conditional start events true. The shard went on starting instances on a full disk, its checkpoints failed, and the node passed 4 GiB.

**Cause.** The request was admitted once, as one start. The sweep that went on with it looked only at the meter. The sweeps for the processes that one message or one signal starts did the same.

**Fix.** All three wait while the log says that the disk is nearly full, and go on when there is room. An evaluation now tries all its conditions first, and is refused as a whole if the copies of its variables would exceed 1 GiB. So an operator who erases instances is not outrun for long.

**Test.** `TestTheRemainingStartsOfARequestWaitWhileTheDiskIsNearlyFull` and `TestAnEvaluationThatWouldStoreTooMuchStartsNothing` in `internal/shard/disk_guard_test.go` fail without the fix. The original request is now refused. With 200 KB of variables it is accepted, and stops short of the disk's end with no failed write.

**Cost.** An evaluation that would store more than 1 GiB is refused, and its row has a new format. A request whose starts are waiting for room is answered as unknown until there is some.

**Review.** An independent review read the fix and ran the reproduction again, which held. The same attack by signals to live instances did fill the disks, which is small-writes-fill-disk.
