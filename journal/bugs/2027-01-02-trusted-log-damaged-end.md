# Under `--trust-disks`, damage to the last batch of a log lost an acknowledged write

**How it showed.** A and B acknowledged a start without C. A died, and B rebooted with one flipped bit in its last batch. B and C elected a leader, and answered 404.

**Cause.** A damaged last batch looks like one that a loss of power tore before anybody was told of it. The reboot had erased the mark that tells them apart, and the flag let the replica vote without asking its peers.

**Fix.** The log keeps a *receipt* beside its segments, which says where the last batch ends. It is synced after that batch and before anybody is told of it. A torn batch has no receipt, so a loss of power
causes no wait. A log that falls short of its receipt has lost data, and its replicas recover as after a wipe.

**Test.** `TestATrustedLogWithADamagedEndLosesNothing` in `internal/testing/sim/disks_test.go` fails without the fix, with the flag set from the start and with the flag set after the reboot.
`internal/raft/wal/commit_record_test.go` cuts the power at each step of a write, and removes the end of the log in five ways.

**Cost.** Each batch takes two fsyncs, one after the other.

**Review.** An independent review removed the end of a log without a trace, and set the flag only after the reboot. That lost an acknowledged start, so every log now keeps a receipt, and a log without one is not trusted.
`TestDisksThatAreTrustedAfterTheRebootLoseNothingToDamage` in `internal/testing/sim/damaged_ends_test.go` shows it, and the [last window](2027-01-02-damage-before-receipt.md) has been closed since.
