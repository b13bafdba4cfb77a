# The first landing of cluster version 4

Date: 2027-01-10

`a46fcb10` listed 29 bugs that lose data or answer wrongly, and checks of it found 19 more. This landing ends those 48: most by removing their mechanism, five
by refusing the change that triggers them, three by turning a loss into a delay, and two by the ruling that they are races in the user's model.
Five independent checks then read the new code and tried it on real processes: [time](2027-01-10-check-of-time.md), [the suspension](2027-01-10-check-of-suspension.md),
[stored data](2027-01-10-check-of-stored-data.md), [connectors and other edges](2027-01-10-check-of-edges.md), and [the promises](2027-01-10-check-of-the-promises.md).

## Cost

`millrace bench shipments --nodes 3 --rate 5000 --duration 30s --residents 20000 --seed 61`, in turn on a quiet machine of 32 EPYC cores. Version 4 is 5a03546a, from before the checks' fixes.
Every run completed all 149,413 shipments, within all limits and with none wrong.

| Build | CPU time for a shipment, µs | Worst p99, ms |
|---|---|---|
| `a46fcb10` | 460, 422, 398 | 53, 33, 24 |
| Version 4 | 406, 422, 427 | 30, 27, 38 |

The runs differ by more than the builds do, so this rules out only a cost of over about 10%.

## The older reproductions

They ran with two or three cases to each set of cores, on a busy machine.

| List | Result |
|---|---|
| The 19 finds at `a46fcb10` | All 13 with scripts hold. |
| The finds at `41c8fb7b` | reboot-beside-dead, lost-disk-beside-reboot, fence-blocks-majority and slow-pair-late stand, as before. late-wait-shares-old-signal stands, and stream-stalls-after-suspension and queued-input-shows-tenant-mark have no verdict, because they assume a suspension's queue or a stream of 512 jobs; [their replacements](2027-01-10-review-of-checkers.md#reproductions-that-no-longer-apply) were checked. renamed-message-comes-twice, changed-catch-takes-twice and, since the last refusal, old-version-loses-its-key [meet a refusal](2027-01-10-connector-tests.md). The rest hold. |
| The finds at `5c48dae` and `55b86ba7` | Of 167, 137 held at 09958d55 and 20 have no script. fence-blocks-majority, reboot-beside-dead and unfit-signals-accepted stand, three tests do not compile, and oidc-algorithms lacked a Python package. metrics-scrapes stood, and held on cores of its own. slow-failover stood twice on the busy machine, and was not compared with `a46fcb10`. In the second run, one stall began before its kill, and the other kill cost 0.12 s. outbox-window-stalls stands, with 35 and 48 answers of 504; `a46fcb10` gave 42 and 43 beside it. |

## Runs that failed

| Run | Verdict |
|---|---|
| `go test ./internal/testing/sim` at 7612542b: 35 runs broke `expired-reaches-nobody`. | The checker still counted a wait behind a timer from the firing. All 35 pass with the due time, and [that change was reviewed](2027-01-10-review-of-checkers.md#a-wait-behind-a-timer). |
| `TestANodeThatHasMissedEverySwitchOfAnUpgradeFollows` | [A bug](../bugs/2027-01-10-absent-node-stops-at-second-switch.md), mended. |
| `TestEveryRouteWorks`, and the test of the alerts' metrics | Two new routes had no test, and a new metric was missing on nodes without credentials. Both are mended. |
| `.ci/run` at 9cfdb5ce: one subtest of `TestKafkaStartsAcrossDeployments` | A restarted `connect` found its port taken. The test's rig had drawn that from the kernel's range, and now gives each program a port of its own outside it. |
| `.ci/run` at edf26515, and `make test-e2e` on a quiet machine: `TestAnUpgradeDoesNotSwitchWhileAShardHasNoQuorum/6_nodes` | The cluster did not switch, as it must not, but the line that the test awaits never came. We first blamed the load, wrongly. Both times the catalog's lead moved, so the two dead nodes were given up 3 s apart, and moves began and held the switch back first. The test now accepts that reason too, which [made it weaker](2027-01-10-review-of-three-tests.md). |
| The reproductions of wide-migration-stalls-shard, steer-id-shared-by-callers, own-queues-crowded-out and moved-keys-never-found | The machine was frozen for 20 s to 3 minutes during each. Each held when it was run again. `a46fcb10` failed the first during another freeze. |

## The promises, after the last fix

Eleven runs of 9cfdb5ce shared sixteen cores, with the seeds 7310 to 7320, and other tests ran beside them. None found anything lost or doubled.
`verify` held on its random, aimed and floods schedules. `promisecheck` held with wrong clocks, power cuts, the upgrade, and the stories about suspensions. So did the two scripts of the [first check](2027-01-10-check-of-the-promises.md).
Two runs of `promisecheck -procs 1 -node-flags '--cores 1 --memory 768MiB' -ballast 2 -plant` failed.

| Further flags | What broke | Verdict |
|---|---|---|
| `-seed 7310 -nodes 5 -grow 2 -duration 5m -faults harsh -fence 5s -rate 5 -story-rate 10` | `one-bad-disk-waits` once, and five timers up to 113 s late | All fell in one episode, in which a node lost its log, another rebooted, and their shards waited and said why. By that message it is the known lost-disk-beside-reboot. It was not repeated. |
| `-seed 7313 -nodes 4 -grow 2 -duration 4m -faults plain -aim -rate 3 -story-rate 4 -audit 5` | `suspension-ignored` twice, for `THROWN_TO_PARENT`. That rule's three planted violations were then reported as missed. | The rule is wrong. That event only opens a wait, and each parent caught the throw in the millisecond of the child's resumption. The rule [now judges the parent's catch](2027-01-10-review-of-three-tests.md). |

## What is open

The README lists the losses and wrong answers. Beyond those:

- One time for the cluster has prices that `a46fcb10` did not have: blackout-needs-catalog, timers-wait-for-both-times, frozen-leader-stamps-old-time, and journal times that are up to 2 s off for hours after a step of the clocks.
  One idea would let the time follow quickly. The keeper announces a forward offset that takes effect after `KeptUntil`, and a node widens its upper end quickly only once that has run out.
- After a restore, overdue timers fire before clients can resend. The Kafka export cannot take back an erased instance's records.
- A job stream [starts slowly](../2027-01-10-stream-window.md#prices), and anchored patterns reach the budget of steps three to five times sooner on text with a final line end.
- These have had no independent check: the limit on starts beside a slow follower, the waits of the upgrade for clocks and for old repeats, and most of the checks' own fixes.
- Nothing ran on separate machines.

## Kept in history, and not landed

Ten commits, d19fa46a..68343123, let admission tell distance from load, keep the log for a replica that is being copied, and place no copy on a full disk. They were finished too late
for an independent check, so main has them only through a merge that takes none of their changes. They bring their own tests and journal entries, and can be cherry-picked as they are.
With them, an idle cluster with 70 ms between its replicas refused no start instead of 8,525. Keeping the log for an absent node was tried there and taken back, and a copy does not yet resume after a restart.
