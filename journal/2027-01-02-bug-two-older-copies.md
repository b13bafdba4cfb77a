# Two replicas that reboot on older copies at once forget what only they had

**How it showed.** C was down. A and B acknowledged 24 starts, and both rebooted on copies from before those. The shards went on, and answered 404 for all 24.

**Cause.** Every disk and every message is the same as if the starts had never been sent and the two machines had merely lost power.

**Still open.** The contract has a cluster come back from a loss of power by itself, and names this as its one exception to safety. The shard [waits](2027-01-02-bug-two-bad-disks-forget.md) if the third replica knows of anything that both copies lack. Two logs that both lose their ends in a reboot are the same case.

**Test.** `TestTwoRebootsOnOlderCopiesLoseNothing` in `internal/testing/sim/known_losses_test.go` is expected to fail.

**Cost.** None.
