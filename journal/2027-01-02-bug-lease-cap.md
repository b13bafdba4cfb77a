# One worker's leases stopped all job types of a shard

**How it showed.** While one worker held 200,000 jobs, another process's worker got nothing.

**Cause.** The bound on a leader's leases was one number for all types.

**Fix.** Leases are counted by type, and a type with fewer than 1,024 may go beyond the shared bound, until there are 400,000 in all.

**Test.** `TestTheLeasesOfOneTypeLeaveRoomForOthers` in `internal/shardhost` fails with the old bound. The original reproduction holds.

**Cost.** A leader may keep twice as many leases.

**Still open.** Workers that hold 400,000 jobs of one shard, over about 200 types or more, still stop the others (`many-types-use-up-leases`). Leases are kept in the leader's memory, which must be bounded, and none may be ended early.
Smaller shares would only raise the number of types that it takes. To keep leases on disk has not been tried.

**Review.** A second person read the fix, saw its test fail without the share of each type, and reran the original reproduction, which held.
A third filled the table with the shares of many types. `TestTheLeasesOfManyTypesLeaveRoomForOthers` shows that remainder, and is expected to fail.
