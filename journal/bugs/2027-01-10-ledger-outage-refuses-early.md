# A quota refuses early while its ledger is down

**How it showed.** An independent check stopped the shard that keeps a tenant's ledger. Ten tenants each stored 300 kB under a quota of 3 MB, and 19 and 9 of 600 later starts were refused. `7db3989f` refused 33 with all nodes up.

**Cause.** Without the ledger, each shard multiplies its own growth by the inverse of its share. Counting it once would let a tenant overshoot on every shard. It is open, and the repository has no test.
