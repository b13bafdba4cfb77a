# Two replicas that reboot on older copies at once forget what only they had

**How it showed.** C was down. A and B acknowledged 24 starts, and both rebooted on copies from before those. The shards went on, and answered 404 for all 24.

**Cause.** Every disk and every message is the same as if the starts had never been sent and the two machines had merely lost power.

**Still open.** The contract has a cluster come back from a loss of power by itself, and names this as its one exception to safety. The shard [waits](2027-01-02-bug-two-bad-disks-forget.md) if the third replica knows of anything that both copies lack.

**Test.** `TestTwoRebootsOnOlderCopiesLoseNothing` in `internal/testing/sim/known_losses_test.go` is expected to fail.

**Cost.** None.

**Review.** A second person checked the proof. It holds for copies, which is the contract's exception: C has seen nothing that they lack, and the marks are gone. Two narrower cases lie outside it.
Two logs that both lose their ends to damage are now told from a loss of power by [receipts](2027-01-02-bug-two-damaged-ends.md).
And if just one of the copies is older than [what C remembers of all three](2027-01-02-bug-machine-restored-with-mark.md), the probes could expose that one. So could a note of the log's progress in `--state-dir`, where that folder is not restored too.
Neither of those two was built. Both would narrow this loss, but a single older copy beside a loss of power would then need an operator, and the contract lets the shard go on here.
