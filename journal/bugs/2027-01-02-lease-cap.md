# One worker's leases stopped all job types of a shard

**How it showed.** While one worker held 200,000 jobs, another process's worker got nothing.

**Cause.** The bound on a leader's leases was one number for all types.

**Fix.** Leases are counted by type, and a type with fewer than 1,024 may go beyond the shared bound, until there are 350,000 in all. A further 50,000 are kept for the types that have fewer than 4.

**Test.** `TestTheLeasesOfOneTypeLeaveRoomForOthers` in `internal/shardhost` fails with the old bound. The original reproduction holds. `TestTheLeasesOfTenThousandTypesLeaveRoomForOthers` fails without the last 50,000 being kept.

**Cost.** A leader may keep twice as many leases. Beyond 350,000, a type gets only 4 jobs of that shard at a time.

**Very many types** (`many-types-use-up-leases`). Workers that held 400,000 jobs of one shard, over about 12,000 types or more, still stopped all others. No rule of sharing among types can end that, because a model can compute more types than any bound has leases.
But a process has to be deployed, and every node already keeps something in memory for each. So since 2027-01-09 a process may always have 64 leases, whatever the others hold. That costs up to about 10 KB for each process, and a lease has 8 more bytes.
Jobs of one type still leave in their order, so those of two processes that share a type wait for each other. `TestAProcessGetsOnlyItsShareOnceTheLeasesAreUsedUp` checks the bound.

**Review.** An independent review read the fix, saw its test fail without the share of each type, and reran the original reproduction, which held.
A third filled the table with the shares of many types. `TestTheLeasesOfManyTypesLeaveRoomForOthers` shows that case, and fails without the share of each process.
A fourth saw the test of the last leases fail without them, and took and ended leases at random over 300 to 12,400 types. The table stayed within its bound, and a new type always had room.
