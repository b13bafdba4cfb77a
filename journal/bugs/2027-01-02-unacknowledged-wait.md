# A message for a wait whose request is not acknowledged yet can be overtaken

**How it showed.** A start opened a message wait and created a job, and was held because the key's shard had not heard of the wait. The job's worker published the message, which was acknowledged at once. Its next message, with no time to live, expired before its own wait opened.

**Cause.** This is what remains of [timer-message-signal](2027-01-02-timer-message-signal.md). The request that opens a wait is held until the mailbox knows, but a worker or a reader can learn of the wait sooner.

**Fix.** One rule replaces the analysis of timers and jobs: a publication asks every shard unless each process that can wait for its name has taken it (`internal/shard/message_horizon.go`).
So it no longer matters how a wait opened, or how the sender learnt of it. The leader lists the takers when it gives its reply, so a publication that they have all taken needs no further commit.

That left a gap. The receiving node and the key's shard each go by the deployments that they have heard of, so nobody asked if a partition had kept a new process from both.
Now every shard logs that a process can wait for a name before any version that does so is stored (`internal/cluster/catalog/catchers.go`).
Two other rules were built and dropped. Waiting for the shards after the deployment was stored left its process free to start. Having every publication ask every shard turned the loss of one shard into an outage of all messages.

**Test.** `TestAWorkersMessagesAreTakenAlthoughTheStartIsNotAcknowledged`, `TestAReadersMessagesAreTakenAlthoughTheResultIsNotAcknowledged` and `TestMessagesAreTakenAlthoughTheirShardHasNotHeardOfTheDeployment`
in `internal/testing/sim/horizon_test.go` fail without the fix. The last used to demand that the deployment is acknowledged during the partition. It now does so only if the names are not new, and otherwise accepts that the process does not exist until a repeat.

**Cost.** A message that comes before its wait, in any model, takes three commits and a round instead of one commit, and [is unknown while any shard is down](2027-01-02-early-message-needs-all-shards.md).
So does one whose name several processes wait for, unless all take it. Every shard keeps a row for each name that is waited for, and reads it for each publication. Commands have a new field.
A deployment with a new name takes one more change of the catalog and a rollout. While any shard is down it gets 504 and is not stored. Its names count from then on, even if it is never repeated.

These figures come from three nodes on one machine, with one core each and a disk that other work shared. They are single runs of a few seconds, and the one core of the senders may have bounded the rates. The later commit also syncs each batch twice.

| Messages that come before their waits | `2224b8c` | `71537ca` |
|---|---|---|
| One sender, median latency | 2.4 ms | 7.1 ms, and 2.4 ms for a name that nothing catches |
| Highest rate, each with a key of its own | 22,000 a second | 18,000 a second with 3,000 senders, and 13,600 with 1,000 |
| 2,000 processes can wait for the name, 300 senders | 20,600 a second | 2,300 a second |
| One key with a backlog, from which 100 new instances a second take one each, median latency | 3 ms | 450 ms |

In the last case a new wait often queues behind an offer, and its update is then sent again only after 500 ms. Publications for that key wait as long. The slowest took 3.8 s, with the disk at its busiest.
Deploying those 2,000 processes took 24 s instead of 10 s.

**Review.** Of the first rule: an independent review ran real nodes with early messages, streams of waits and messages on one key, workers that publish to their own or each other's instances, and three messages in order around a start.
Most of that was repeated while the cluster grew from three nodes to six and drained one, with one of three nodes killed or paused, after a restore, and after `millrace recover`.
No publication got 503 or 504 while every shard had a quorum, and in over 30,000 runs of three messages none was doubled or out of order. The two tests fail if the node does not ask.
Leaked rows and deleted definitions were only looked for in the code. A deleted process stays a catcher, so every message of its name [asks every shard](2027-01-02-early-message-needs-all-shards.md) from then on.
`verify` no longer excuses this bug. Without that excuse, 932 runs of `TestSeeds` and `TestSeedsWithMoves` passed.

Of the announcement: another independent review saw three of the test's four cases fail on every seed without it. The fourth, whose names are not new, guards the deployment's acknowledgement during the partition.
The rewritten test is as strict about messages as the old one, since a reader that could start must take both. It gives up only the acknowledgement of new names during the partition, and demands 504 and no stored version in its place.

- One node of three was killed, paused or cut off, before or during the deployment, in 270 simulated runs. Each deployment was acknowledged in about 3 s or less, and named the node if that had failed first. Real nodes took 2.1 to 3.3 s, and named it too.
- All of 758 simulated deployments of new names were acknowledged at the first attempt while the cluster grew from three nodes to six and began to drain one. So were 300 at once, and with real nodes 200 at once, and twelve during an overload.
- A repeat was acknowledged while a shard was down. A reused id got 422 and left no catcher. Of two contents under one id at once, one was stored. A backup from between the two steps was restored, and the repeat made version 1.
- With a shard down, `millrace deploy` and the Go client repeated the request. Both reported it as unknown, with its id, or made version 1 once the shard was back.
- A name was announced and never deployed, and it also started a process. Each of its messages, with or without a key, started exactly one instance. While a shard was down, all those without a key got 503 or 504, as they would if the deployment had been stored.
- Models with 15,000 names each [stalled the shards](2027-01-02-many-names-stall-shards.md). That bug is older than the announcement, and is fixed.
