# After a blackout, a job's deadline is early by the whole outage

**Found by** an [independent check](../runs/2027-01-10-check-of-the-promises.md), on three real nodes. No release has it.

**How it showed.** All machines rebooted. A worker then got leases of 2 s whose `deadline` had passed up to 7 s before: 31 of 272 jobs, against none of 270 on `a46fcb10`.

**Cause.** A rebooted machine has no time until the catalog has begun one, but its shards elect leaders meanwhile. The deadline came from the estimate that such a leader
has, which runs on from the last entry in its log. While the catalog stays down, so does that error.

**Fix.** A leader hands out no job until a quorum has agreed on the time. It could not store the result before then either. Taking the node's wall clock instead would have let one wrong clock spoil the deadline.

**Test.** `TestNoJobIsHandedOutWithADeadlineFromBeforeABlackout`, in which a lease of a minute had ended 61 s before it began.
