# With the default flags, a fence kept two sound replicas from serving

**How it showed.** C was stopped for over a minute. A died, and C was started again on its own disk. The shards waited for A.

**Cause.** Only its holder can release a fence, and [no design among three machines avoids that](../2027-01-01-disk-recovery.md#a-reboot-beside-a-dead-replica).

**Fix.** Fences are off unless an operator sets `--fence-after`. The contract allows the wait that a fence avoids, and not the one that it causes.

**Still open.** With `--fence-after`, a fenced replica does not count within the contract's 10 s while the holder of its fence is down. `TestAFencedReplicaCountsBesideADeadOne` in
`internal/testing/sim/witness_test.go` shows that and is expected to fail. It also checks that the same story passes without fences.

The flag lets B go on with A alone after a reboot, and that rules a fix out. Suppose that B readmitted C once A had been silent for 10 s, and take two histories. In the first, C stays dead, and B's machine is down for a minute.
In the second, A is cut off for that minute; C returns and acknowledges a write with B; C dies again, and B reboots on a copy from before. A and B see the same in both. If they go on, the second history loses a write with only one bad disk.
If they wait, the flag does nothing.

The aimed schedule of `millrace verify` sets the flag, and met this at seed 12008: one episode ended a partition, and the next killed the fence's holder 0.3 s later. A quicker release would only narrow that window.
So the report now [puts such violations down to this issue](../../internal/tools/verify/README.md#slow-links-and-known-issues) if a node's `/readyz` names the fence and the log of faults bears it out. That explains all 658 violations in that run's record.

A [planned stop beside a dead replica](../2027-01-08-planned-stop.md) also leaves a fence, whatever the flags, until the node is back.

**Test.** `TestFencesAreOffByDefault` in `cmd/millrace/fence_test.go` fails without the fix. The reproduction with default flags now fires its timers on time. The one that sets `--fence-after 3s` still waits, as that flag now says.

**Cost.** With the default flags, a replica that reboots or loses its disk now [waits](2027-01-02-reboot-beside-dead.md) for a dead third one, however long that has been dead.

**Review.** An independent review reran the reproduction with default flags, and the random runs with fences on new seeds. Those held, and the reproduction with `--fence-after` still waits. Another independent review wrote the proof out, and weighed two ways round it on paper.
A fence that lapses within 10 s escapes the proof, but helps only a machine that reboots in less than that, and rests on B's clock. A refused connection does not prove that A and its memory of the fence are gone, because a firewall refuses in the same way.

**The planned stop, 2027-01-09.** The check of the clients' record showed this wait with the default flags: C is down, B is stopped, A dies, and B and C return. No design ends both that wait and the one that the fence avoids.
Let B readmit C without A. In one history, C stays dead and B's machine reboots. In another, A is only cut off; B returns and acknowledges a write with C; C dies, and B reboots on a copy from its stop. A and B are the same in both, so they must wait in both.
So a shard either waits after a planned reboot beside a dead node, or waits if the one remaining node fails during that stop. The first is what each replacement of a pod during an outage would meet. The second takes one more fault, and ends when A is up for a moment.
An independent review found the argument valid, and that it proves a trade-off. The contract allows the first wait and not the second, so keeping the fence by default is a choice.

So this wait has no proof of the kind that the other two have. If B and C return without a reboot, they know that they hold everything. B waits only to keep its promise, on which A would rely after a later reboot of B.
Giving no fence at a planned stop would end the wait and lose nothing. It would bring back the wait after each planned reboot beside a dead node, which [the manual](../../docs/operations.md) promises not to happen. The argument above proves that those two promises conflict.

**The independent check of the proofs at 45e0d0f3**, by reading. It is valid as a trade-off only.
