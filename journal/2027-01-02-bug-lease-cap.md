# One worker's leases stopped all job types of a shard

**How it showed.** While one worker held 200,000 jobs, another process's worker got nothing.

**Cause.** The bound on a leader's leases was one number for all types.

**Fix.** Leases are counted by type, and a type with fewer than 1,024 may go beyond the shared bound, until there are 400,000 in all.

**Test.** `TestTheLeasesOfOneTypeLeaveRoomForOthers` in `internal/shardhost` fails with the old bound. The original reproduction holds.

**Cost.** A leader may keep twice as many leases. Workers that hold 400,000 jobs of one shard, over 200 or more types, still stop the others.

**Review.** A second person read the fix, saw its test fail without the share of each type, and reran the original reproduction, which held.
