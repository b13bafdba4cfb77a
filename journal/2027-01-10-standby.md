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
