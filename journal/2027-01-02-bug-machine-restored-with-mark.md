# A machine that is set back together with its memory votes from its older disk

**How it showed.** A and B acknowledged 24 starts without C. A died, and B's machine was set back to a snapshot that included `--mark-dir`. B and C elected leaders, and answered 404 for all 24.

**Cause.** The mark matches the older log, and B has claimed no later [incarnation](2027-01-02-bug-former-machine-votes.md) that C could know of.

**Still open.** B and C see exactly what they would see if B's process had merely restarted before the starts were sent. Only asking A tells the two apart, so a fix would make every restart wait for both peers, which P8 rules out. [Operations](../docs/operations.md#installing) therefore demands that `--mark-dir` is never restored.

**Test.** `TestAMachineThatIsSetBackWithItsMarkLosesNothing` in `internal/testing/sim/known_losses_test.go` is expected to fail.

**Cost.** None.
