# A tenant got more starts by spreading them over many processes

**Found by** the independent check of permissions and tenants at 41c8fb7b.

**How it showed.** Against 1,000 processes, a tenant with one got a quarter of an overloaded shard's starts.

**Cause.** There were three. A bucket admits a start before it is charged, so all of a crowd took theirs in waves that filled the shard. The cost of a start was
averaged over one start more than had come, which halved it for a process that seldom starts. And such a process's rate, times its crowd, passed for
its tenant's, so the bound on all starts together never applied.

**Fix.** A process may overdraw its bucket only while a bucket of its tenant has room. The extra start is shared by the crowd, and no process
counts for more than its tenant. In the model of a leader, the tenant with one process gets:

| against so many processes | 100 | 1,000 | 5,000 |
|---|---|---|---|
| before | 50% | 29% | 11% |
| with the shared extra start | 51% | 32% | 23% |
| and the tenant's bucket | 51% | 38% | 36% |
| and the bound by the tenant's rate | 51% | 50% | 44% |

Counting every process in debt among the crowd changed nothing.

**Test.** `TestATenantGainsNothingBySpreadingItsStartsThinly` in `internal/flow`.

**Cost.** None while only one tenant starts instances. The first start of a process is still admitted before its cost is known.
