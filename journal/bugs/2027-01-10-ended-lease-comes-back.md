# A lease that has ended comes back with the next leader

**Found by** an independent check.

**How it showed.** Under a `maxActive`, 32 polls hung up. Their jobs were free again, but after a rolling restart 33 of them were handed out to nobody.

**Cause.** Abandoning a fetch ended its leases only in the leader's memory, and the next leader restored the stored ones.

**Fix.** The node that has stored a lease revokes it if the job reaches no worker. That is another activation write, which sets an end in the past unless the stored end has changed.
If the first write is in doubt, the node repeats that first, so it cannot come later. The leader could not log the end by itself, since a restored lease names no fetch.

**Cost.** One more write and one more `JOB_UPDATED` for each such job. No format changes. A node that dies before it has revoked a lease leaves it to run out.

**Test.** `TestAJobWhoseActivationReachedNoWorkerIsFreeUnderEveryLeader` in the simulation, and `TestARevocationEndsOnlyALeaseThatWasRestored`.
