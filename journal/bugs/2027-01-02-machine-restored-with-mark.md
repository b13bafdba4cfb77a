# A machine that is set back together with its memory votes from its older disk

**How it showed.** A and B acknowledged 24 starts without C. A died, and B's machine was set back to a snapshot that included `--mark-dir`. B and C elected leaders, and answered 404 for all 24.

**Cause.** The mark matches the older log, and B has claimed no later [incarnation](2027-01-02-former-machine-votes.md) that C could know of.

**Fix.** A leader's heartbeats say how much of the log all three replicas have had. Each replica stores that with its next batch, and repeats it when it asks for votes. A voter whose log is shorter has lost data, and waits for both peers.
So a snapshot is exposed if the shard took writes between it and the last moment at which all three were in touch, as with last night's snapshot.
And the name of a mark now includes the kernel's boot id. So a `--mark-dir` that lies on a disk and is restored with it proves nothing.

Where the hypervisor offers VMClock's generation counter, a node reads it before it sends each frame, and after a change starts again as if rebooted (`node/generation.go`).
`TestANodeWhoseMachineIsRestoredAsksBothPeersAgain` shows that with a file in place of the device. No real hypervisor has been tried.

**The limit.** The machine has no such counter. The snapshot includes the memory, and is later than C's last news of B. Take one run in which B is paused at the moment of the snapshot, and another in which B goes on with A and is then set back to that moment.
A is dead in both. B's memory, B's disk and all that C has seen are the same, so whatever B and C do in the first run they do in the second. They can avoid the loss only by never forming a quorum without A,
and then no shard outlives the failure of one node. The contract's faults leave this out: it lets a disk be older, but not the memory of a running machine. [Operations](../../docs/operations.md#installing) demands that `--mark-dir` is never restored.

**Test.** `TestAMachineThatIsSetBackFurtherThanAPeerRemembersDoesNotVote` and `TestAMarkFromAnEarlierBootProvesNothing` in `internal/testing/sim/witness_test.go` fail without the fixes. `TestAMachineThatIsSetBackWithItsMarkGoesUnnoticed` in `known_losses_test.go` shows the limit.

**Cost.** Each group's part of a batch of the log grows by 8 bytes, and each Raft message by one byte, or a heartbeat by a few. No fsync and no message is added. The log's format changes. A `--mark-dir` that outlives reboots gains two small files at each.

**Review.** An independent review checked the proof. It holds only for a snapshot that is no older than C's last news of B, and the fix above now takes the evidence against older ones. The rest leans on P8's 10 s for a restarted process,
and the contract ranks that below safety. But making every restart wait would not end the loss either, since a snapshot with memory resumes a running process, which cannot tell that from a pause. Only waiting for all three replicas at every election would, and no shard would then outlive one failure.
Another reviewer saw the boot id's test fail without it, and checked that the note of an earlier membership keeps its name across boots. No real machine was rebooted.
