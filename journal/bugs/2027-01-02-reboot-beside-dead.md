# A rebooted replica waits for a dead third one, although a majority is up

**How it showed.** C died, and B's machine rebooted 3 s later. A and B were sound, and their timers were late for as long as C stayed away.

**Cause.** After a reboot, B cannot tell its disk from an older copy, and only C can say what the two acknowledged without A.

**Still open.** The contract names this conflict, and lets safety win. Take two histories. In the first, A is cut off for a moment, C dies, and B reboots. In the second, B and C elect a leader and acknowledge a write while A is cut off; C then dies, and B reboots on a copy
from just before. A has heard nothing in either, and B's disk and memory are the same in both. So A and B act alike in both. If they go on, the second history loses an acknowledged write with only one bad disk. So they wait in the first too.

Only evidence from outside ends the wait: C's answer, `--trust-disks`, `millrace recover`, or a promise that B made to A before the reboot. That promise is a fence, which B may give only after C has been silent for a while, and which
[has a wait of its own](2027-01-02-fence-blocks-majority.md). The other options are in [the earlier entry](../2027-01-01-disk-recovery.md#a-reboot-beside-a-dead-replica).

A node that gets SIGTERM [gives that promise as it stops](../2027-01-08-planned-stop.md), so only crashes are left. [`--trust-state-dir`](../2027-01-08-vouchers.md) covers those, but cannot be the default.

**Test.** `TestARebootedReplicaCountsBesideADeadOne` in `internal/testing/sim/witness_test.go` is expected to fail. The reproduction still shows the wait.

**Cost.** None.

**Review.** An independent review checked the proof. It assumes no availability that the contract gives up, and its second history has only one bad disk, so it holds.

**Looked at again, 2027-01-09.** The check of the clients' record at 41c8fb7b showed the wait again. [Testaments](2027-01-09-lost-disk-beside-reboot.md), which have since been withdrawn, could not have ended it.
C is silent, so all evidence is on A or on B. Let the copy in the second history above be of B's whole machine, with its `--state-dir`. Then each file of B's is the same in both histories, and so is all that A has heard. Going on would lose a write to one restored machine.
Two ways round it fail too. If C had been silent for an hour, it may still have been working with B in the moment in which A heard neither. And A's own lead proves nothing once it has not heard from B for an election's time, which a reboot always takes.

**The independent check of the proofs at 45e0d0f3**, by reading. It holds.
