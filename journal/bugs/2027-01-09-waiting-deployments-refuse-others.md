# Deployments that waited for a dead shard got other deployments refused

**Found by** the independent check of the fixes for overload at 45e0d0f3. It came from the fix of [concurrent-deployments-answer-late](2027-01-09-concurrent-deployments-answer-late.md), and no release has it.

**How it showed.** While a shard was down, one team repeated four deployments of 1 MB with message start events. All of another team's deployments of 100 KiB got 503.

**Cause.** A deployment held its room until it was answered, and so while it waited for shards.

**Fix.** It gives the room back once the catalog has answered (`internal/frontend/deploy.go`).

**Test.** `TestDeploymentsThatWaitForADeadShardKeepNoOthersOut` in `internal/testing/sim` fails without the fix.

**Cost.** The bound no longer covers the spreading of a deployment to the other nodes. With 200 callers on a busy machine, the slowest answer took 7.1 s, where it had taken 3.4 s.
