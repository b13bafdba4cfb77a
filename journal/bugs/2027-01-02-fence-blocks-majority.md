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

## The planned stop

The check of the clients' record showed this wait with the default flags. No rule among three machines, with or without clocks, keeps all three of these promises.

1. A node that got SIGTERM while a peer was down can be rebooted, and goes on without that peer if the third keeps running ([the manual](../../docs/operations.md#reboots)).
2. A replica counts as live 10 s after its process restarts (P8).
3. One older disk loses no acknowledged write (P1, P8).

Three histories begin alike. C is down, and B stops on SIGTERM, after whatever exchange with A the rule likes.

| | First | Second | Third |
|---|---|---|---|
| A | dies. | runs, and hears from nobody. | runs, cut off. |
| Meanwhile | The processes of B and C start again, and B is sent a write. | B and C stay down. | The same happens as in the first. Then C dies. |
| Later | | B boots, and reaches A. | B boots on a copy of its machine from the stop, and reaches A. |

B and C cannot tell the third from the first, so by promise 2 they acknowledge the write in both. A and B cannot tell the third from the second, so by promise 1 they go on in both. The third then loses the write, with one bad disk.
A lease does not help, because promise 1 sets no limit on the reboot. One that lapsed within the 10 s of promise 2 would withdraw promise 1 from every longer reboot. Nor does a record on B help, since the copy includes it.
A witness outside the three would escape the proof, but a cluster of three has none, and P9 forbids an election that needs the catalog.
The exhaustive search finds this loss once B may lift its fence alone, in `TestTheSearchCatchesABrokenRule`.

So promise 1 or 2 must give way, and the proof does not say which. Only 2 is in the contract, which allows the wait that 1 avoids, so **the contract does not excuse this bug**.
The fence stays because promise 1 is released, and every replacement of a pod during an outage relies on it. The wait that it causes takes one more fault, and ends when A is up for a moment. `--trust-state-dir` gives up part of promise 3, and ends both waits.

**The independent check of the proofs at 45e0d0f3** read the argument when it had only the last two histories, and found it valid as a trade-off only.

## Since then

`--fence-after` [has no effect any more](2027-01-10-fence-hides-spare-machine.md), so only the planned stop is left. `TestAPlannedStopLeavesNoFenceBehind` is its expected failure. A shard with an [arbiter](../2027-01-10-arbiter.md) has no fences.
