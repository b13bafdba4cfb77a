# A node that returned to its former machine voted from its old disk

**How it showed.** B ran for a while on a spare machine, and acknowledged 30 starts with A. It then went back to its former machine, which had not been rebooted, and elected leaders with C. All 30 answered 404.

**Cause.** A high-water mark proves only that a log is the last one used on that machine.

**Fix.** Each mark has a random id, and a replica that recovers under a new mark claims a later *incarnation*, which its peers store before it takes part (`raft/recovery/incarnation.go`). Raft's messages and the probes carry it. A peer drops the
messages and the testimony of an earlier incarnation and tells the sender, which then counts as lost. A wiped replica learns the incarnations again from both peers. The same evidence exposes a copy from before a node's last reboot.

**Test.** `TestANodeThatReturnsToItsFormerMachineDoesNotVote` in `internal/testing/sim/witness_test.go` fails without the fix. The exhaustive search and the random runs draw the fault, and the search also beside a wipe. In the reproduction, B now waits for A and nothing is lost.

**Cost.** A recovery takes one more round trip and two more fsyncs. Each Raft message grows by 5 bytes, and each group's part of a batch of the log by 24. The formats of the log and the mark change. A node on its former disk now waits for both peers.
A virtual machine that is restored together with its memory keeps its mark, and [is not noticed](2027-01-02-machine-restored-with-mark.md) by this. The node's cache of the catalog had [the same weakness](2027-01-02-former-machine-starts-older-version.md).

**Review.** An independent review reran the reproduction, and saw the test fail when old incarnations were admitted. Random runs found no forgotten write. They found that such a node could start an older version, and that it [could hold up a peer for good](2027-01-02-half-claimed-incarnation.md).
