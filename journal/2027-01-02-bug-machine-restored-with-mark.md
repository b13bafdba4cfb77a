# A machine that is set back together with its memory votes from its older disk

**How it showed.** A and B acknowledged 24 starts without C. A died, and B's machine was set back to a snapshot that included `--mark-dir`. B and C elected leaders, and answered 404 for all 24.

**Cause.** The mark matches the older log, and B has claimed no later [incarnation](2027-01-02-bug-former-machine-votes.md) that C could know of.

**Fix.** A leader's heartbeats say how much of the log all three replicas have had. Each replica stores that with its next batch, and repeats it when it asks for votes. A voter whose log is shorter has lost data, and waits for both peers.
So a snapshot is exposed if the shard took writes between it and the last moment at which all three were in touch, as with last night's snapshot.

**Still open.** A later snapshot is not exposed. B and C then see exactly what they would see if B's process had merely restarted before the starts were sent. Only asking A tells the two apart, so a fix would make every restart wait for both peers, which P8 rules out. [Operations](../docs/operations.md#installing) therefore demands that `--mark-dir` is never restored.

**Test.** `TestAMachineThatIsSetBackFurtherThanAPeerRemembersDoesNotVote` in `internal/testing/sim/witness_test.go` fails without the fix. `TestAMachineThatIsSetBackWithItsMarkLosesNothing` in `known_losses_test.go` is expected to fail.

**Cost.** Each group's part of a batch of the log grows by 8 bytes, and each Raft message by one byte, or a heartbeat by a few. No fsync and no message is added. The log's format changes.

**Review.** A second person checked the proof. It holds only for a snapshot that is no older than C's last news of B, and the fix above now takes the evidence against older ones. The rest leans on P8's 10 s for a restarted process,
and the contract ranks that below safety. But making every restart wait would not end the loss either, since a snapshot with memory resumes a running process, which cannot tell that from a pause. Only waiting for all three replicas at every election would, and no shard would then outlive one failure.
