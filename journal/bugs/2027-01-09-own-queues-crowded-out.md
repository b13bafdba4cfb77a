# Other tenants' queues made a tenant's look empty

**Found by** the independent check of permissions and tenants at 41c8fb7b.

**How it showed.** Beside 110 older queues of another tenant, a tenant saw no queue and no gauge of its own, and `why` found nothing wrong.

**Cause.** Shards and metrics cut their lists for the whole cluster, before those were filtered by tenant.

**Fix.** `api.CutForEachTenant` cuts each tenant's part by itself, and the metrics add up the rest for each tenant.

**Test.** `TestATenantsGaugesAreWholeWhateverOtherTenantsHave` and `TestEveryTenantKeepsAnEqualPartOfABoundedList`.

**Cost.** With 50 or more busy tenants, a shard reports up to 5,000 queues, and a node has up to 15,000 more series.
