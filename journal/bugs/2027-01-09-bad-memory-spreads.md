# A leader with bad memory passes wrong rows on

**Found by** the audit of the documents at 41c8fb7b.

**How it shows.** A byte of a journal changes on the leader, under valid checksums. The leader's next write set has that row, and the followers store it. The wrong byte outlives the leader.

**Why the guarantees exclude this fault.** Let a bit of a request flip in the memory of the node that receives it, before any checksum is taken. In another history the client sent that other request. The cluster's state is the same in both, so all replicas store the same rows, even if each runs every entry.
Likewise, a bit of a reply can flip after the last check. Only clients that sign their requests and compare the answers of several nodes could tell, and stock clients do neither. So no server can keep a node that computes wrongly from giving wrong answers, or from spreading wrong data.

**This bug is a choice, and no limit.** An independent review pointed out that the argument above does not cover it. The way in the test could be closed, by having followers run every entry. That narrows the exposure without removing it, for a fault that the guarantees exclude and that memory with error correction prevents.
Running the entries is half of a node's work, so the followers go on running a sample.

**Test.** `TestALeaderPassesOnARowThatItsMemoryHasSpoiled` in `internal/testing/sim` shows the spreading, and `TestFollowersThatAuditAWriteSetOutvoteALeaderWithAWrongRow` what a sample catches.

**The independent check of the proofs at 45e0d0f3**, by reading. The argument holds, and the tested case is rightly called a choice.
