# Open bugs without a test

**Found by** reading the documents and the journal, and as the remainders of fixes. None has a test that is expected to fail, and none was reproduced for this list.

- **stale-state-dir-loses-writes.** Writes can be lost if a node with a stale `--state-dir` loses its data folder as a second machine is restored whole. See [the details](../bugs/2027-01-09-lost-disk-beside-reboot.md).
- **given-up-nodes-serve-again.** Nodes that `millrace recover --gone` gave up can serve their own clients until they first reach the cluster, which never gets those writes. See [the details](../bugs/2027-01-09-given-up-nodes-oust-survivor.md).
- **accepted-loss-delivers-again.** After `millrace recover --accept-data-loss`, a message that was delivered in the lost time can be delivered again. See [the details](../../docs/troubleshooting.md).
- **throughput-not-flat.** Throughput does not grow linearly. Each of 400 machines did 43% as much as one of 12. See [the details](../2027-01-08-the-tail-at-scale.md).
- **long-runs-get-slower.** With 2 million instances on each node, the p99 latency rose from 80 ms to over 300 ms in six successive runs. See [the details](../2027-01-08-continuous-backup.md).
- **slow-lookup-gives-incident.** An instance can get a needless incident if looking up a called model or a decision takes over a second while a timer is due. Resolve the incident. See [the details](../bugs/2027-01-08-outage-stops-short-run.md).
- **held-writes-refuse-starts.** Starts on healthy shards can be refused if over 20 MB of writes a second wait for a shard that is down, or less on a small node. See [the details](../bugs/2027-01-08-held-requests-crowd-out-starts.md).
- **outage-slows-feed.** With 6% of the shards down, readers of the feed keep only 75 to 95% of their rate. See [the details](../2027-01-08-shards-that-are-down.md).
- **loop-falls-behind.** A worker that publishes twice to its own loop in each job lengthens that loop's queue without a bound. See [the details](../bugs/2027-01-02-loop-falls-behind.md).
- **leaderless-shard-in-flood.** On an overloaded machine, a shard once had no leader during a flood. The cause is unknown. See [the details](../runs/tests.md).
- **stall-of-94161.** All nodes on one host once stalled for about 25 s, probably because of its disk. See [the details](../runs/2027-01-08-promise-check.md).
