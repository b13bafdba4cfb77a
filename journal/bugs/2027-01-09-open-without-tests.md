# Open bugs without a test

**Found by** reading the documents and the journal, and as the remainders of fixes. None has a test that is expected to fail, and none was reproduced for this list.

- **throughput-not-flat.** Throughput does not grow linearly. Each of 400 machines did 43% as much as one of 12. See [the details](../2027-01-08-the-tail-at-scale.md).
- **long-runs-get-slower.** With 2 million instances on each node, the p99 latency rose from 80 ms to over 300 ms in six successive runs. See [the details](../2027-01-08-continuous-backup.md).
- **held-writes-refuse-starts.** Starts on healthy shards can be refused if over 20 MB of writes a second wait for a shard that is down, or less on a small node. See [the details](../bugs/2027-01-08-held-requests-crowd-out-starts.md).
- **outage-slows-feed.** With 6% of the shards down, readers of the feed keep only 75 to 95% of their rate. See [the details](../2027-01-08-shards-that-are-down.md).
