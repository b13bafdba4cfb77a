# A check of the changes for speed

An independent check of `c1320506`, `32202804`, `446673fd`, `2bc7357b`, `b5306939` and the admission up to `87c066a7`. All nodes were real processes on
four cores of a very busy machine. Each case ran once, unless it says otherwise. No loss and no wrong answer showed.

## Found

**One caller's flood of messages stopped another process's starts.** The intake passed no start while it turned any write away. A light process sent 75 starts
through a starved node: 21 were turned away, none by `4aaf1baa`, and none after [the fix](../bugs/2027-01-10-slow-node-prefers-starts.md) in `b966516b`. Under a far larger flood
on a node that was not starved, 28 and 27 were turned away. The script of the original bug still holds.

**Open, and older: a flood that fills a node refuses light starts too.** Four streams offered one node 160,000 messages a second. It refused 37 to 73 of the 75 starts
as having too many requests under way, and `4aaf1baa` refused 42. That limit does not ask whose requests they are.

**Folders of `4aaf1baa` no longer open in place,** since `85f9c24b` raised the revision of the rules. The node says so, and their backup restores whole.

## What held

- **The bitmap, scans and remembered reads.** Messages with ids started parents and children that lived for 1 s, 33 s or an hour, with a retention of 20 s, while ended ones were erased. The data began
  under `7db3989f` with a rolling upgrade, and under `4aaf1baa` with a restore. Then came splits for two new nodes, a kill, a wipe and a restore onto four nodes. Before and after each trim, the feed had every event of the
  1,102 and 1,056 running instances. In the end it had none of the others. No repeated message started anything, and no erased instance came back.
- **Second cells.** A cluster in three zones grew from 21 nodes to 26, with a kill among the moves. It lost two zones in turn, had a rolling restart, replaced a dead node, was drained to 10, and was
  restored onto 24. No sampled placement had two replicas in one zone, every shard had a leader 10 s after the loss of a zone, and each of 2,900 starts was there once. The slowest took 1.0 s.
  With zones of 14, 6 and 6 nodes the same held up to the dead node, where that run was ended. One start took 32 s there during the growth, while another cluster overloaded the same cores.
  The manual allows only one node or one zone to stop at a time, so its rules stand.
- **Checkpoints that are put off.** At 1,200 starts a second with three timers each, a killed node was ready after 0.7 to 0.9 s, in three kills, and no start was refused. The newest file was at most 12 s old, so this
  does not show that a checkpoint had been put off. On cores that 26 other nodes overloaded, one restart took 62 s; that has no control.
- **Admission.** `millrace verify --schedule floods` held on three nodes, with 16,199 cases of P7. The light loads above met a 503 only in phases with a fault, a move or an upgrade.

## The changed tests

| Test | Verdict |
|---|---|
| Those of `--weigh-every` and `cluster/speeds` | They went with that code. `TestLeadsLeaveAMachineThatHasBecomeSlow` keeps the load and the bound of 0.5%, but has lost the control which showed that the load is too much without it. |
| `TestSeedsWithWeighing` | It is weaker: a change of speed no longer moves shards, and neither does it need to. |
| The electors' tests, and `TestASlowMachinePassesOnALeadThatItInherits` | The cases of backlogs and paces went with their rules, and the new rule has more cases. |
| `shares` in `plan_test.go` | It is a little weaker, since it takes the fair shares from the planner's own memberships. |
| The scripts' rows | They leave out only the bitmap, which its own fuzz test covers. |
| `TestStartsGoOnAfterAnOverloadWhoseCostShowsOnlyLater` | Its bounds are the same, but its jobs now declare their waits. It no longer covers waits that the model hides, as in a loop. |
| `TestShedderFollowsAShardsRefusals`, `TestQueuedBytesAreBoundedAndGivenBack` | They are as strict for the new rules. |
| `TestTheCostlyDeadlinesOfASuddenOverloadGetNoRequestRefused` | It is stricter. |
| `TestRequestsThatAreBehindNeverLeaveTheLevelHigher` | It went with the two signals that it compared. |
| `TestOverloadEndsInACellThatIsSlowToAnswer` | It now passes whether or not the known issue shows, so it will not tell when that is gone. |
| `slow_node_prefers_starts.py` | It was deleted, so only a unit test guards that fix. |
| `TestNoStartPassesWhileAWriteIsTurnedAway` | This check replaced it, since it demanded the bug above. The new test allows ten starts of all sources in a tick, and nobody else has reviewed it. |

## Leads

- Standbys with second cells, set-aside with the bitmap, and stores far larger than the memory were not tried. Set-aside was only read.
- With unequal zones, one node led 17 of 63 shards 10 s after the loss of a small zone.
- Starts at the limit for later steps, as in a bulk import, were not tried.
- A light process's starts share ten in a tick with heavy ones, while a strained node turns writes away.
