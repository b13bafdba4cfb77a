# Under `--trust-disks`, damage to the last batch of a log can lose an acknowledged write

**How it showed.** A and B acknowledged a start without C. A died, and B rebooted with one flipped bit in its last batch. B and C elected a leader, and answered 404.

**Cause.** A damaged last batch looks like one that a loss of power tore before anybody was told of it. The reboot has erased the mark that tells them apart, and the flag lets the replica vote without asking its peers.

**Still open.** No fix was built. Doubting every cut-off batch would bring back, after an ordinary loss of power, the wait that the flag exists to avoid. A durable mark would take a second fsync for each batch. The flag is off by default, and without it the shard waits.

**Test.** `TestATrustedLogWithADamagedEndLosesNothing` in `internal/testing/sim/known_losses_test.go` is expected to fail.

**Cost.** None.
