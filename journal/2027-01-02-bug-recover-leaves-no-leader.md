# An accepted order can leave the catalog without a leader

**How it showed.** In the simulation, two of three nodes were wiped and came back. They heard from the third, which then died with the last copy of each log. Both accepted the order of `millrace recover`, and neither replica of the catalog reported a wait any longer.
But they elected no leader, so the other shards could not record their losses, and repeating the command did nothing for the catalog.

**Cause.** An order makes a replica content with the logs that its peers last reported, and it remembered the dead node's report. So it went on to catch up with a log that no longer existed, and would vote for no shorter one.
It reported no wait, because by its last report some peer had that log. A shard's order was suspended for the same reason, each time that it was given.

**Fix.** A replica reports a wait if the entries that it needs are only on peers that have gone out of reach (`AbsentHolders` in `internal/raft/recovery/operator.go`). An order forgets their reports if `--gone` names them, and is refused otherwise.
The name is required because the command repeats its orders by itself, and a node that restarts meanwhile must not cost the last copy of a log. Nothing changes in who may vote without an order.

**Test.** `TestAnOperatorCanReviveGroupsWhoseLastCopyIsLostDuringTheWait` and `TestAnOperatorCanReviveGroupsWhoseLastCopyIsLostAfterAnOrder` in `internal/testing/sim/recover_test.go` fail without the fix.
`TestTheLastCopyOfALogIsKeptUnlessItsNodeIsNamedAsGone` checks the refusal, and that nothing is lost if the node returns.

**Cost.** An order that is given while such a node is briefly down is refused, and must be repeated once it is back.

**Review.** None yet.
