# A planned reboot beside a dead node waited for that node

**Found by** an independent check of `3c4aef39`, which caused it. No release had it.

**How it showed.** One of three nodes was dead, and a second was stopped as planned under load and rebooted. Its shards then waited for the dead node. The simulation showed it once in 42 such reboots, and in 18 of 20 if the third node's disk stalled at that moment.

**Cause.** The stopped replica had left its fence with the leader, which attests to it only while its log reaches as far as that replica's did. The leader then lost its quorum, and [removed](../2027-01-10-a-leaders-own-tail.md) those of the entries that it had not committed.

**Fix.** A leader that steps down keeps the entries that a fence which it holds names.

**Cost.** None.

**Test.** `TestAFenceLastsWhenItsHolderStepsDown` in `internal/testing/sim`.
