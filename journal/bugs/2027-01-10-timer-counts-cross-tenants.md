# Tokens of the default tenant saw the timer counts of all tenants

**Found by** a reading of the manual, which admitted it.

**Cause.** The index counts timers by the hour alone, and the route counted as one about the cluster.

**Fix.** With a second tenant it needs a token that reaches all, as listing a shard's instances does. A count for each tenant would need another format of the index, and a rebuild on every replica.

**Test.** `TestNoRoleOfOneTenantReachesAnother`, which expected the old answer.
