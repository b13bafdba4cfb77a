# A pinned node divided its own limit on memory

**Found by** an independent check.

**How it showed.** A unit with `MemoryMax=4G` on 4 of 32 cores had a budget of 256 MiB and one shard. One with `MemoryHigh=1G` had 8 GiB.

**Cause.** A pinned process took its cores' fraction of any limit, for neighbours that a unit does not have. `memory.high` was not read.

**Fix.** A limit is divided only if its control group, with those below it, has other processes. `memory.high` counts as a limit. The node logs its budget at the start.

**Cost.** Such a node may have more memory and more cores after the upgrade. A wrapper that stays in the group still counts as a neighbour.

**Test.** `TestAShareFollowsPinningAndControlGroups`.
