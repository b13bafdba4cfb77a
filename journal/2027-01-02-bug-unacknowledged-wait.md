# A message for a wait whose request is not acknowledged yet can be overtaken

**How it showed.** A start opened a message wait and created a job, and was held because the key's shard had not heard of the wait. The job's worker published the message, which was acknowledged at once. Its next message, with no time to live, expired before its own wait opened.

**Cause.** This is what remains of [timer-message-signal](2027-01-02-bug-timer-message-signal.md). The request that opens a wait is held until the mailbox knows, but a worker or a reader can learn of the wait sooner.

**Fix.** One rule replaces the analysis of timers and jobs: a publication asks every shard unless each process that can wait for its name has taken it (`internal/shard/message_horizon.go`).
So it no longer matters how a wait opened, or how the sender learnt of it. The leader lists the takers when it gives its reply, so a publication that they have all taken needs no further commit.

**Still open.** The receiving node and the key's shard each go by the deployments that they have heard of. If a partition has kept a process's first wait for a name from both, nobody asks.
The wait's own request is then unknown, as it is in every form of this bug. The deployment is acknowledged, since one that only adds a wait needs no shard.

Three further rules were built and run against the test below, and none was kept.

| Rule | A new name | A name that an older process takes | What it broke |
|---|---|---|---|
| A name that the node knows from no model asks every shard too. | closed | still open | While any shard is down, such a message gets 504, and a cell that is cut off acknowledges none. Two tests demand otherwise. |
| A deployment of a model with a message wait waits for every shard. | still open | still open | The deployment gets 504, but its process can be started all the same. |
| Every publication asks every shard. | closed | closed | While any shard is down, no message at all is acknowledged. Three tests demand otherwise. |

No rule that binds only the sender's side is cheaper than the third. That side sees the same whether or not a process has been deployed beyond the partition, so to be safe it must leave even a taken message unknown.
The third rule is a full fix, and the order of the promises prefers it. It was still left out, because it turns the loss of any one shard into an outage of all messages, against a bug that needs a partition, a new deployment and a sender that acts on an unknown outcome.
The other side could instead keep a new process's wait from opening until the key's shard has heard of the process. That needs a new kind of pause and another exchange between shards, and was not built.

**Test.** `TestAWorkersMessagesAreTakenAlthoughTheStartIsNotAcknowledged` and `TestAReadersMessagesAreTakenAlthoughTheResultIsNotAcknowledged` in `internal/testing/sim/horizon_test.go` fail without the fix.
`TestMessagesAreTakenAlthoughTheirShardHasNotHeardOfTheDeployment` has both cases of the table, and is expected to fail.

**Cost.** A message that comes before its wait, in any model, takes three commits and a round instead of one commit, and [is unknown while any shard is down](2027-01-02-bug-early-message-needs-all-shards.md).
So does one whose name several processes wait for, unless all take it. Every shard keeps a row for each name that is waited for, and reads it for each publication. Commands have a new field.

These figures come from three nodes on one machine, with one core each and a disk that other work shared. They are single runs of a few seconds, and the one core of the senders may have bounded the rates. The later commit also syncs each batch twice.

| Messages that come before their waits | `2224b8c` | `71537ca` |
|---|---|---|
| One sender, median latency | 2.4 ms | 7.1 ms, and 2.4 ms for a name that nothing catches |
| Highest rate, each with a key of its own | 22,000 a second | 18,000 a second with 3,000 senders, and 13,600 with 1,000 |
| 2,000 processes can wait for the name, 300 senders | 20,600 a second | 2,300 a second |
| One key with a backlog, from which 100 new instances a second take one each, median latency | 3 ms | 450 ms |

In the last case a new wait often queues behind an offer, and its update is then sent again only after 500 ms. Publications for that key wait as long. The slowest took 3.8 s, with the disk at its busiest.
Deploying those 2,000 processes took 24 s instead of 10 s.

**Review.** A second person ran real nodes with early messages, streams of waits and messages on one key, workers that publish to their own or each other's instances, and three messages in order around a start.
Most of that was repeated while the cluster grew from three nodes to six and drained one, with one of three nodes killed or paused, after a restore, and after `millrace recover`.
No publication got 503 or 504 while every shard had a quorum, and in over 30,000 runs of three messages none was doubled or out of order. The two tests fail if the node does not ask.
Leaked rows and deleted definitions were only looked for in the code. A deleted process stays a catcher, so every message of its name [asks every shard](2027-01-02-bug-early-message-needs-all-shards.md) from then on.
`verify` no longer excuses this bug. Without that excuse, 932 runs of `TestSeeds` and `TestSeedsWithMoves` passed.
