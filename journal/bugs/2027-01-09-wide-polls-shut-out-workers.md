# Polls for many tenants shut out other workers

**Found by** the independent check of permissions and tenants at 41c8fb7b.

**How it showed.** With 1,000 tenants, 20 idle polls for all got every other poll refused.

**Cause.** A poll counted once for each tenant against the node's 20,000.

**Fix.** It counts once. Its further places in lines have a bound of their own, 200,000, which refuses only polls for several tenants.

**Test.** `TestPollsForManyTenantsLeaveRoomForOthers` in `internal/cluster/dispatch`.

**Cost.** A tick may walk eleven times as many places.
