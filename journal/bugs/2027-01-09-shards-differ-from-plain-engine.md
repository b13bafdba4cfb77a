# A few seeds differ from the plain engine

**Found by.** Sweeps of `TestShardsActLikeOneMachine`. Eleven of the seeds 300 to 14299 differed.

**Cause.** The plain engine was stricter than the guarantees. It extended no time to live, ordered the items of a multi-instance and the news from other families, and started a spread child whose call was withdrawn.

**Fix.** Where the guarantees leave those choices open, it now follows the shards' journals. That ends seven of the eleven.

The other four were judged one by one.

- 13456 was a bug, [ended-item-bequeaths-expired-message](2027-01-09-ended-item-bequeaths-expired-message.md).
- In 1606, messages for two items changed places after a resumption. In 10822, a spread child took a message before it learned that a timer had ended its call. Both are allowed, and the test no longer sends those pairs.
- In 10934, a spread child started although its call ended in the same instant. That is allowed too, and is accepted.

Of the 10,000 seeds from 200000 on, four differed. Two only got another refusal from a suspended instance, which is now accepted. The other two still differ, and both outcomes are allowed.
In 208886 a spread child completes before it learns that its call is over. In 209445 a child takes a message while its parent is suspended.

**The wider test.** `TestEachInputReachesJustTheWaitsThatItsTimeAllows` has shared names, several roots, start events, empty keys, thrown signals, suspensions of any member, writes of variables, outages and clocks that run and differ.
With those it failed 23 of its 300 seeds on `41c8fb7b`. It now also has interrupting events, conditions, sent messages, modifications, migrations and batch operations.
