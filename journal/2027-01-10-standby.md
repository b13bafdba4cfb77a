# A standby is a restore that has been prepared

Date: 2027-01-10
Status: current

**The problem.** The only safe answer to a lost region was a restore, which takes 8 s for each GB on a node. A cluster over two
regions is quicker to recover, but after a cut of 20 s it lost 5,618 of 7,937 acknowledged starts. We want a time to serve that
does not depend on the size of the data, and a loss of a few seconds.

## The options

Only the last was built. The others were ruled out on paper.

| | why not |
|---|---|
| Raft learners in the other region | Shards would be at different moments, so an effect could survive without its cause. The primary would keep its log for a distant node. |
| A running cluster that logs each point's rows through its own Raft groups | It could answer reads. But every duty of a leader would need a switch, and the catalog would need to take another's changes between its own, although rows refer to its versions. Each row would be written to three logs as well. |
| Download the files ahead, and restore from the local copy | Merging and writing the rows still takes time in proportion to the data. |
| **Keep each replica's store ready, and found the cluster only at the promotion** | Chosen. |

So a standby's nodes are founders that wait for their order. Until then there is no Raft group, no leader and no shard. That is why
no timer fires and no job is handed out, and no code had to learn of a standby. The promotion is the restore that exists already,
with its ranges of keys, its cursors and its wait for all shards. The only difference is that a replica forks a finished store, by hard links, as the successors of a split do.

The price is that a standby answers no reads, and that all the nodes of its `--join` list must be up for a promotion, as for any founding.

## Following

The founder tells each node who the founders are, from which the node works out the replicas that it would get. It keeps a
*mirror* of each: a store, with a row that names the files of the chain that it has. Each step is one ingestion of changes and of that
row, so a crash leaves a mirror at some point, and never between two. Mirrors need not be at the same point, since nobody reads them.

A chain does not only grow. 32 of its files are merged into one, and a shard that has lost writes goes on from an earlier file. The
names do not tell these apart once some points have been skipped. So a mirror relies on no history, and checks the data:

1. The two chains must begin with the same file.
2. Every key in the files that the new chain has dropped must be in the files that it has gained. A merge keeps that rule.

The result is then exactly what a restore would load. In any other case the mirror is loaded anew, beside the old one.

## Promoting

1. The order reaches the founder as that of `millrace init` does. A standby ignores `init` itself.
2. The founder brings its mirrors to the newest point, and checks that point as a restore does. If that fails, nothing has changed.
3. It creates the file `promoted` among the primary's points, on the condition that there is none. The file has a random number which
   the founder keeps on its disk, so it can repeat the step after a crash, and no other standby can.
4. It takes any point that has appeared meanwhile, claims a range of keys, and founds the cluster.

A standby is bound to the first cluster that it follows. Otherwise the loser of two promotions would follow the winner, and its
order would then depose that.

## What happens when

| Event | Outcome |
|---|---|
| The primary is lost | The writes after the last point are lost. The time to serve is that of a founding, and of the points that a node has yet to load. |
| The primary is still running | Each of its nodes looks for the claim every 2 s, before it publishes a point, and when it starts. It then stops, and leaves a file that keeps it stopped. |
| The primary is cut off from the bucket | It goes on serving, and its points fail. If the standby is promoted meanwhile, both serve, and the primary's writes are lost. It stops once it reaches the bucket. A lease would bound that, but would make each outage of the bucket one of the cluster, and would rest on clocks. |
| Two promotions | The storage lets one create the file. The other is refused, and founds nothing. |
| A shard splits | The parts and their places change, so the nodes load the new ones from the bucket, and delete the others. |
| A shard moves, or the primary restarts | The chain goes on, and so does the mirror. |
| A chain begins anew | The mirror is loaded anew. |
| A standby's node restarts | It opens its mirrors and goes on. One that is wiped, or whose store does not open, loads them again. |
| The founder dies during a promotion | Before the catalog exists, it is a standby again, and the order can be repeated. After that it is a restore that was interrupted. |
| A file of a point is damaged or missing | That mirror stays where it was, and the node reports the file. No older point is taken unless `--restore-at` names it. A founder that has met the damage refuses the promotion before it claims anything. |
| The mirror's point has been pruned | It goes straight to the newest, by the two rules above. |
| Going back | The old nodes start on empty folders as a standby of the new primary. |

## What it gains

[A later entry](runs/2027-01-10-figures-of-earlier-builds.md#backups) has the two runs of `scripts/bench-standby.sh`, with `RESIDENTS` of 100,000 and 1,000,000. The standby served 0.7 and 0.8 s
after the kill, where a restore took 3.5 and 20 s. The losses were 4.3 and 3.8 s. Other tests shared the four cores, above all during the larger restore.
The worst lag in 30 samples was 9.1 and 5.8 s, so the aim of 10 s has little room at a point every 3 s. In the smaller run the standby loaded its shard in full five
times in 23 s. The likely cause is that a young store's size leaves out its rows in memory, so that its chain soon counts as twice as large and begins anew.

## What went wrong

| Run | Finding |
|---|---|
| `go test ./internal/testing/sim -run DamagedPointIsNamed -log` | The first draft renamed a mirror into the replicas' folder. The simulated disk allows no renaming between folders, since that is not one step. The replicas then read the backup, so the answers were right and only the log showed it. Mirrors are now forked, and a test counts how often the first file is read. |
| `go test ./e2e -run LostRegion` | A replica with a fork was elected within 20 ms, and offered snapshots before the others' first tick. They would have copied all rows. An offer now starts the fork first. |
| The same simulation | It compared the replicas of a group that had split meanwhile. That was the test's fault, and it now waits for the shards to rest, as the restore's tests do. |
| `go test ./internal/node` | The route that reads the position had no sample of its permissions, and answered 409 to a reader on an ordinary node. It now answers there with a refusal in its body. |

## What is built

- `millrace node --standby-of`, in `cluster/standby`, `store/mirror.go`, `backup/follow.go` and `catalog/waiting.go`.
- `millrace promote` and `/api/v1/cluster/promotion`. The claim is in `backup/succession.go`, and the former primary's stop in `engine/succession.go`.
- The lag in `promote`, `/readyz` and two metrics, the alert `MillraceStandbyBehind`, and the runbook.
- The cost of a zone's loss in the warning of `millrace status`, and [`--leader-zone`](2027-01-10-leader-zone.md).

The rows and the rules are unchanged. `Greeting` has three new fields, and `Member` one.

## What is tested

| Where | What |
|---|---|
| `sim/standby_test.go` | Shipments through splits, skipped points, crashes, reboots and wipes, and a kill during the promotion, for 86 seeds. Merged chains, a pruned point, a primary that was set back, a damaged point, a lost claim, a failure after the claim, a lost node, and a primary that is cut off from its storage, for one seed each. Without the check for divergence, the setback fails. |
| `e2e/standby_test.go` | The runbook under load, the way back from a running primary, keys that are not reused, and two promotions at once. They ran on the Versity gateway and on a folder, and on a folder with the race detector too. |
| `store/mirror_test.go` | A mirror equals the merged rows, or says that it has diverged. |
| Existing tests | The simulations of backups, points, restores, founders, survivors, failovers and searches, and the real nodes' tests of routes, runbooks and most backups. |

The simulation plays a primary's points back to a standby, so only the real nodes run both at once.

**These have yet to be run.** The commit "Answer a question about a promotion on any node" came after the last run of real nodes. It is meant to mend
`TestEachLesserRoleGetsOnlyWhatItIsGranted` and `TestNoRoleOfOneTenantReachesAnother`, which failed before it.

```sh
go test ./internal/node
go test -tags s3 ./e2e -run 'LostRegion|TwoStandbys|EveryRouteWorks'
go test ./internal/testing/sim    # and the rest of ./e2e, with Schemathesis for the new routes
```

## What is left

1. **A standby answers no reads.** The mirrors would need a read-only shard over them, and a way to reach the node that has one.
2. The aim's own run: three nodes with 3 GB each, at 70% of the score, three times over, and checked against the clients' record. The script checks only the residents.
3. `millrace verify` draws no loss of a region.
4. A promotion needs all of `--join` and `--expect`. With a node down, the operator must restart the others with a shorter list, and those load the shards that they gain.
5. A split, or a chain that begins anew, makes a node load whole shards, and a promotion waits for that. After a split it could fork the parent's mirror.
6. `promote` shows the lag of one node, and `millrace status` does not work on a standby. Only the founder's mirrors are checked before the claim. Damage that
   only another node meets leaves the new cluster loading, as in a restore. The way out is then `--restore` with `--restore-at`, on empty folders.
7. Nothing scrubs the mirrors. The standby checks the files' checksums, and not the journals, which `backup verify` does.
8. Storage that ignores the condition on a write is not detected, and two promotions could both succeed there. So could two copies of one founder's data folder. Amazon's S3 has not been tried.
9. A standby refuses the points of another cluster version, so the next version needs a step for upgrading one.
10. `--standby-of` on the old data of a cluster that was itself promoted is ignored, since such nodes keep their flags. Only the claim stops them. One that was restored refuses the flag.
11. The Helm chart has no values for a standby, and its pods would not be ready.
