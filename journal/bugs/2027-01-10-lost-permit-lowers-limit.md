# A lost permit lowers a limit while an unrelated shard is down

**Found by** an independent check.

**How it showed.** A node died with polls on it, and took the quorum of a shard without jobs with it. With no lease held, five of ten types with a `maxActive` of 5 then got 0 to 3 jobs.

**Cause.** A permit that was never settled was added to the count of every shard, and one that is down cannot be counted again.

**Fix.** A node names the shards that it wants a permit for, and draws on no others with it. A lost permit counts only against those. One of them that is down still keeps it, since a worker may have those jobs.

**Cost.** A request for a permit has the slots of up to 64 shards. If only other shards have jobs when the permit comes, the node asks again.

**Test.** `TestAPermitThatIsLostWithItsNodeCountsAgainstNoShardWithoutJobs` in the simulation.
