# Open bugs without a test

**Found by** reading the documents and the journal, and as the remainders of fixes. None has a test that is expected to fail, and none was reproduced for this list.

- **throughput-not-flat.** Throughput does not grow linearly. Each of 400 machines did 43% as much as one of 12. See [the details](../2027-01-08-the-tail-at-scale.md). That is the score. By capacity, [a later build kept about 70%](../runs/2027-01-10-the-400-again.md).
- **long-runs-get-slower.** With 2 million instances on each node, the p99 latency rose from 80 ms to over 300 ms in six successive runs. See [the details](../2027-01-08-continuous-backup.md).
