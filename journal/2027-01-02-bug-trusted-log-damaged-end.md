# Under `--trust-disks`, damage to the last batch of a log lost an acknowledged write

**How it showed.** A and B acknowledged a start without C. A died, and B rebooted with one flipped bit in its last batch. B and C elected a leader, and answered 404.

**Cause.** A damaged last batch looks like one that a loss of power tore before anybody was told of it. The reboot had erased the mark that tells them apart, and the flag let the replica vote without asking its peers.

**Fix.** With the flag, the log keeps a *receipt* beside its segments: the chain value of the last batch, synced after that batch and before anybody is told of it. A torn batch has no receipt, so a loss of power
causes no wait. A log that falls short of its receipt has lost data, and its replicas recover as after a wipe.

A log has no receipt if it was written without the flag, or if that file is damaged too. If it then ends in the remains of a batch, its replicas record that, and ask their peers in spite of the flag.
If it shows no such remains, it is trusted: it is either whole or, byte for byte, an older copy, which is what the operator has ruled out.

**Test.** `TestATrustedLogWithADamagedEndLosesNothing` in `internal/testing/sim/disks_test.go` fails without the fix, with the flag set from the start and with the flag set after the reboot.
`internal/raft/wal/receipt_test.go` cuts the power at each step of a write, removes the end of the log in three ways, and turns receipts off and on.

**Cost.** With the flag, each batch takes two fsyncs, one after the other. Without it, nothing is added to a write. A flag that is set only after the reboot no longer ends the wait of a replica whose last batch was torn.
