# A rebooted replica waited for ever for a peer that was answering

**How it showed.** In the simulation, B claimed a later incarnation on a spare machine, and only C heard of it. B went back to its former machine and worked with A. When C rebooted, it took no testimony from B, and never became ready.

**Cause.** B learned of a later incarnation only if it sent a Raft message to a peer that knew it, and two followers exchange none.

**Fix.** A replica that starts on a trusted disk asks each peer once which incarnation it knows, and so recovers as soon as it meets that peer.

**Test.** `TestAnIncarnationThatOnlyOnePeerKnowsHoldsNobodyUp` in `internal/testing/sim/witness_test.go` fails without the fix.

**Cost.** One probe to each peer after a restart. If C has rebooted before B meets it, the shard [waits and says why](2027-01-02-two-bad-disks-forget.md), as for any bad disk beside a reboot.

**Review.** An independent review read the fix, and tried no new fault against it. Its test passed at 40 seeds, and failed with the fix disabled. Another independent review cut the link between B and C as B returned, let it flap, and restarted A or C, or rebooted A, meanwhile. B always recovered. With C wiped as well, the shard waits and says why, as it must for two bad disks.
