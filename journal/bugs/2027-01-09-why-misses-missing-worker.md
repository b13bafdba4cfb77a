# why-misses-missing-worker

- **Found by** the independent check of the views at 41c8fb7b.
- **How it showed.** With 130 other job types that had older jobs, `why` found nothing wrong with a misspelt type.
- **Cause.** A shard reports its 100 oldest queues, and `why` took an unlisted type as served.
- **Fix.** Nodes report the types that workers ask for apart from that cut, and a shard now adds up to 100 types whose jobs are held. So a type that is not listed has no worker. If the cluster cannot be read, the explanation is `partial`.
- **Test.** `TestWhyFindsAMissingWorkerBehindManyOlderQueues`.
- **Cost and limits.** A node remembers the workers of 1,024 to 2,048 job types. Beyond that and the cut, `why` can miss a worker that is there.
