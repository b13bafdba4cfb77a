# A backup whose shards fit together

Date: 2027-01-01
Status: current

**The problem.** Each shard can copy itself at one place in its log. But shard A may send a mail, hear it confirmed and delete
it, all after shard B has made its copy and before A makes its own. The mail is then in neither copy, and a shipment waits for
ever. The reverse is as bad: B's copy has a message taken by an instance that A's copy never started.

**Options.**

| | why not |
|---|---|
| Hold all mail, copy, and go on | Signals and calls stall for as long as the slowest shard takes, and whoever said "hold" may die. |
| Cut every log at the same time of day | Shards in different cells share no clock, so an effect can be stamped before its cause. |
| Number each mail and confirmation | It is right for mail, but signals also go round a dead shard, and each new way would need a rule. |
| Cut when the catalog's news comes | Tried; see below. |
| **Cut before acting on anything from a node that has heard** | Chosen. |

The last is Lai and Yang's snapshot, put below everything: the number of the latest backup is in the header of each frame.
It costs 8 bytes a frame and one comparison an entry, and mail knows nothing of it. The outbox already is the state of the channel.

**The two were compared** in the simulation, by leaving out the one line that reads the header. Each seed backs up under load and a
fault, in half of them while shards split and move, and restores into a cluster of 1 to 6 nodes. Clients then repeat only
what was not acknowledged before the backup began.

| | restores that were wrong, of 200 |
|---|---|
| cut when the catalog's news comes | 108: in 104 a message's status did not name its one taker, and in 4 a shipment never finished |
| cut by the header | 0 |

In 4 of those 200 a fault made the first backup fail, and the second was whole.

**The test was nearly blind at first.** It caught the wrong design in 12 of 200 seeds, although it delayed the news on one node. A cut
is an entry, so Raft itself spreads the news through a cell. Only with two cells, one of them wholly late, did it bite.

**Copying without a pause.** The store's rows are on disk only at checkpoints, and forcing one at the cut would hold up the shard. So
a replica keeps a view of its disk and a copy of its memory, and merges them on another loop. All three replicas do, so that a
change of leader does not spoil the backup.

**What it costs.** Three nodes on a core each, 600,000 residents and 3,000 shipments a second for 30 s; one run each, on a shared machine.

| | without | with a backup |
|---|---|---|
| starts: p99, and the slowest | 72 ms, 160 ms | 71 ms, 157 ms |
| server CPU for each shipment | 587 µs | 663 µs |
| the busiest node's peak memory | 991 MiB | 1,098 MiB |

The backup took 5.7 s and 439 MiB, where one replica of every shard had 794 MiB on disk. Three new nodes were ready 4.9 s after they were
started on it, and a search counted its 630,651 instances after 8.2 s.

**Restoring** reuses splits: a restored shard is an heir whose parent is a file. The cluster gets a new id, so that a survivor of the old
one is refused, but must keep the salt that places its rows. The two used to be one number. The salt now has a type of its own,
since using the id in its place is right on every cluster but a restored one.
