# A few seeds differ from the plain engine

**Found by.** Sweeps of `TestShardsActLikeOneMachine`. Eleven of the seeds 300 to 14299 differed.

**Cause.** The plain engine was stricter than the guarantees. It extended no time to live, ordered the items of a multi-instance and the news from other families, and started a spread child whose call was withdrawn.

**Fix.** Where the guarantees leave those choices open, it now follows the shards' journals. That ends seven of the eleven. The whole sweep has not been repeated since.

**Still open.** Run one with `-trials 1 -first-trial SEED`.

- 1606: messages for two items change places after a resumption, which is allowed. The plain engine takes the first before it sees the second.
- 10822: a spread child takes a message before it learns that its call is over, which is allowed.
- 13456: two messages without a time to live are taken after a migration, over 100 ms later. Whether an extension explains that has not been judged.
- 10934: the shards have one instance more than the plain engine expects. That has not been judged either.

**The wider test.** `TestEachInputReachesJustTheWaitsThatItsTimeAllows` has shared names, several roots, start events, empty keys, thrown signals, suspensions of any member, writes of variables, outages and clocks that run and differ.
It fails 23 of its 300 seeds on `41c8fb7b`. It has no interrupting events, modifications, migrations or batch operations.
