# An accepted order can leave the catalog without a leader

**How it showed.** In the simulation, two of three nodes were wiped and came back. They heard from the third, which then died with the last copy of each log. Both accepted the order of `millrace recover`, and neither replica of the catalog reported a wait any longer.
But they elected no leader, so the other shards could not record their losses, and repeating the command did nothing for the catalog.

**Cause.** An order makes a replica content with the logs that its peers last reported, and it remembered the dead node's report. So it went on to catch up with a log that no longer existed, and would vote for no shorter one.
It reported no wait, because by its last report some peer had that log. A shard's order was suspended for the same reason, each time that it was given.

**Fix.** A replica reports a wait if the entries that it needs are only on peers that have gone out of reach (`AbsentHolders` in `internal/raft/recovery/operator.go`). An order forgets their reports if `--gone` names them, and is refused otherwise.
The name is required because the command repeats its orders by itself, and a node that restarts meanwhile must not cost the last copy of a log. Nothing changes in who may vote without an order.

A shard's order was also suspended for good if the dead node's entries were all at hand, as when one node was wiped and the other had rebooted. Such an order is now refused too, and obeyed if `--gone` names the node,
which may have stored more since it answered (`AbsentPeers` in `internal/raft/replica/recovery.go`). When the command gives up, it prints the last refusal.

**Test.** `TestAnOperatorCanReviveGroupsWhoseLastCopyIsLostDuringTheWait` and `TestAnOperatorCanReviveGroupsWhoseLastCopyIsLostAfterAnOrder` in `internal/testing/sim/recover_test.go` fail without the fix.
`TestTheLastCopyOfALogIsKeptUnlessItsNodeIsNamedAsGone` checks the refusal, and that nothing is lost if the node returns.
`TestAnOperatorCanEndAWaitBesideARebootOnceTheThirdReplicaIsNamedAsGone` fails without the second part, and `TestRecoverSaysWhichNodeMustBeNamedAsGone` in `e2e` runs the command against real nodes.

**Cost.** An order that is given while such a node is briefly down is refused, and must be repeated once it is back.

**Review.** An independent review wiped, rebooted or restarted one or two nodes in 140 simulated runs, and killed the third 0 to 4 s after their return. Without the fix, 36 runs stayed down whatever was ordered.
With its first part, 18 of them still did, which led to the second. Now all 36 go on once `--gone` names the node. The 15 that needed an order without that flag, and the 87 that needed none, are as before. In two, neither node knew the cluster any longer.
On three real nodes, the command without `--gone` is refused until its time is up, and with it a deployment and a start were acknowledged 2 s later. Each test fails without its part of the fix.
The rewritten test is as strict as the one that was expected to fail: it asserts the same readiness, at more seeds, and a start too. It only drops the check that a restart helps.
Another independent review saw the simulation's test of the second part fail without it, and found no fault. They also killed the last replica with a log after a shard's order: the next order was refused, and obeyed once `--gone` named that node. They did not run the test with real nodes.
