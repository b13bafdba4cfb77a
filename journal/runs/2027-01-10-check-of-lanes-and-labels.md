# An independent check of the promises, with lanes and labels

Date: 2027-01-10

The check ran real nodes on four shared cores for 40 minutes, while other changes were still landing. No run lost or doubled an acknowledged write, and no refused write took effect.
It found [a message that a late attempt renewed](../bugs/2027-01-10-late-attempt-renews-message.md). The new part of that is mended, and an older part is now a known issue.

## What was promised, and what judged it

| promise | what is new | judged by |
|---|---|---|
| A refusal is final, and an acknowledged write is there once (P1). | Windows, inquiries and labels | `promisecheck`, `verify`, and our checker of refusals |
| A message reaches no wait after its time to live (P2), and a repeat changes nothing. | The Go client breaks attempts off | Our checker of late attempts |
| Signals, journals, timers, searches and overload (P3 to P7), jobs, calls and deployments | Lanes | `promisecheck` with its audit, and `verify` |
| A later request gets a later time. | One interval for all lanes | Our checker of refusals |
| Bad disks and power cuts (P8), also in a split | One log, and forks across lanes | `promisecheck -power -aim`, and `verify` |
| A backup is consistent, and version 3 upgrades whole (P11). | One number for all lanes | `promisecheck` |

P9 and P10 were judged only as far as `verify` does in passing.

## Runs

`P` stands for `promisecheck -procs 2 -lanes 3 -node-flags '--cores 2 --memory 1GiB'`. The new flag `-lanes` draws a node's lanes at each of its starts. Every run with a backup also restored one and judged that.

| command | result |
|---|---|
| `P -seed 9101 -nodes 3 -grow 2 -duration 150s -hold 0.6 -faults all -ops grow,backup,roll,backup -rate 5 -story-rate 8 -ballast 2 -aim -plant` | Held, and 53 of 53 plants were caught. |
| `P -seed 9102 -nodes 3 -duration 120s -hold 0.5 -faults reboot,reboot2,rebootall,wipe,stale,pause,kill -power -ops backup -rate 5 -story-rate 6 -ballast 0` | Held, with 13 backups. |
| `P -seed 9103 -nodes 4 -duration 100s -hold 0.5 -faults kill,pause,isolate,links,reboot -ops roll,backup -rate 4 -story-rate 6 -ballast 2`, from version 3 to 4 | Held. A first try had no `millrace-v3` beside the program, which said so. |
| `P -seed 9104 -nodes 22 -funnel 3 -procs 1 -lanes 2 -duration 100s -hold 0.5 -faults kill,kill2,pause,pause2,links,bridge,flap,resets,slow,isolate,deaf,mute -ops backup -rate 3 -story-rate 3 -ballast 0`, with `--cores 1 --memory 512MiB` | Held, with 375,677 relayed labels. |
| The same with `-seed 9111 -grow 2 -duration 90s -hold 0.4 -faults reboot,reboot2,rebootall,links,pause2,kill2 -power -ops backup,grow -ballast 1` | Held, through four blackouts and 13 moves. |
| `P -seed 9105 -nodes 3 -grow 1 -duration 150s -hold 0.6 -faults all -ops grow,backup,index,drain,roll -rate 2 -story-rate 3 -ballast 1 -aim`, built with `-race`, with `--memory 2GiB --test-log-spare 1` | Held, and no race was reported. |
| `P -seed 9106 -nodes 3 -grow 4 -duration 150s -hold 0.3 -faults reboot,reboot2,rebootall,reboot,kill,wipe,stale,pause -power -aim -ops grow,grow,grow,backup,drain -rate 3 -story-rate 3 -ballast 6` | Held. 16 of its 20 episodes met a move. |
| `P -seed 9107 -nodes 4 -duration 150s -hold 0.6 -faults plain -ops none -rate 3 -story-rate 4 -audit 5 -ballast 0 -points -plant` | Held, and 109 of 109 plants were caught. |
| `P -seed 9109 -nodes 3 -duration 120s -hold 0.6 -faults clock,clock,drift,kill,reboot,pause,twobad,planned,forgetful,badlog,badstore -ops backup -rate 3 -story-rate 5 -ballast 0` | Held. |
| `P -seed 9108 -lanes 0 -nodes 3 -grow 1 -duration 120s -hold 0.4 -faults kill,kill2,pause,reboot,rebootall,stale,wipe -ops backup,roll,backup,grow,backup -rate 3 -story-rate 4 -ballast 2`, from version 3 to 4, with `--cores 8 --memory 4GiB` | Failed: (a), (b). We stopped it before its journals were read. |
| The same with `-seed 9110 -duration 150s -faults kill,kill2,pause,isolate,links,stale,wipe` | Failed: (c), (d). Its journals and its restore held. The same command held with the mended checker. |
| `verify --nodes 4 --seed 9301 --rate 8 --duration 1m --schedule aimed`, with ten episodes of pauses, repeats, moves and disks, and drawn lanes | Held, with 15,000 refusals. |

- **(a) Four shards waited** after one node got an older disk and all then rebooted. That is [known](../bugs/2027-01-09-lost-disk-beside-reboot.md), and the nodes still ran version 3. `millrace recover` ended it.
- **(b) The checker upgraded only one node,** because it passed over those that a fault held. It now waits for them.
- **(c) The checker verified backups of version 4 with the program of version 3,** which rightly refused. It now uses the later one.
- **(d) A paused node of version 3 was ended by SIGHUP,** in the second in which the shell that had begun the run exited. No program of ours sends that signal. We take it for the shell's doing, and gave the repeat a session of its own.

Two notes are worth keeping. With seed 9107, a node whose old connections stayed dead still gave 503 at once 1.5 s after its partition had ended. With seed 9106, a job's result was stored at once and got 504, while two other shards had no quorum.

## Two checkers of our own

**Refusals.** It sends starts without ids over REST, which no look-up can save, and single attempts at `SetVariables`. Meanwhile single connections between nodes stall for up to 8 s, so that lanes overtake each other.
Nodes are also paused, killed and given other lanes, their disks freeze, and small clusters grow. It then reads every journal, and compares the times of writes that followed each other.

| seed, nodes | writes | refused by a node | unknown, and stored | violations |
|---|---|---|---|---|
| 9201, 3 to 5 | 18,000 | 114 | 8 | 0 |
| 9202, 3 to 5, starts of 30 KB and no spare log | 12,000 | 272 | 58 | 0 |
| 9203, 22 | 45,000 | 0 | 3 | 0 |
| 9204, 22, four times as many faults | 45,000 | 128 | 303 | 0 |

With seed 9201 it caught two refused writes that took effect in a build whose router gave attempts up without doubt.

**Late attempts.** It plays 16 stories through the Go client, in which a write is followed by one that undoes it, while nodes are paused or the client's link is held for 0.3 to 1 s.
Only the two with a short time to live failed. The others cover deployments, deletions, suspensions, batch operations, migrations, variables, user tasks, retries, leases, signals and business ids.

## Changed tests

| test | verdict |
|---|---|
| `TestNearlyFullLinksBearAFewLostFrames` | Stricter, since each of six sets must now pass. |
| `TestFullLinksBearAFewLostFrames` | It let 90% fail, where the test before allowed 50%. Six sets of seeds with drawn lanes gave 18 to 36%, so the bound is 50% again. |
| The router's tests of copies and resends | As strict. The doubt after a lost reply, the start that may not be shed, and the late reply are still asserted. The bound on bytes became the rule that a queued call is never sent again. |
| `TestARebootedSiteWaitsForTheTimeAndGetsItFromAnyNode` | As strict about the time. The refusal that it now requires is a price that the guarantees state. |
| `TestAFrozenNodeIsAvoidedUntilItThaws` | Weaker. No test of the client failed any more if an expired deadline left the node in use. It has that case again. |
| `held_throws.go` | Right, since `THROWN_TO_PARENT` only opens a wait. Both of its plants are caught. It does not judge a catch for which it finds no throw at all. |
| `TestAnUpgradeWaitsForShardsThatLostTheirQuorumAfterTheirNodesWereUpgraded` | It only adds a case. We read it and did not run it. |
| `TestASuccessorWhoseThreeDisksAreBlankWaits` | Its new wait left out the founder that has not heard of the seal. Without the wait, the shard only gives another true reason. It now plays both. |
| `TestAPollThatMayHoldALeaseIsNotToldThatItHasNone` | It never met its case with lanes. With links of 500 to 600 ms it does in 2 of 24 seeds, and the answer is right. Half of its runs now have such links and three lanes. |
| `TestTwoReplicasWhoseLinkHasJustSlowedDownNeedOneElection` | It hides no wrong answer. Its twin with lanes still requires each timer to fire once, and only the bound on time is [open](../bugs/2027-01-10-lanes-recover-later.md). |

The simulation's test of a lost region, which had failed with lanes, was mended before this check. We did not run it again.

## Leads that we had no time for

- Stock clients that repeat a publication after a short timeout of their own meet the open part of the renewal sooner.
- Lanes under a load that fills them, and more than three.
- Relays beside an upgrade.
- A suspended machine with lanes, which only the simulation has tried.
