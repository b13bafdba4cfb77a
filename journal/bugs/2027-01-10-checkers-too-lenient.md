# The checkers excused too much

**Found by** [a review](../runs/2027-01-10-review-of-checkers.md) and an independent check.

| What was excused | Now |
|---|---|
| Nearly every search had `allowPartial`. | Half have none, in both checkers. Their empty or sorted pages must lack nothing. |
| `verify` allowed for the clock's movement from the run's beginning. | It records each step, and allows for it from then on. |
| `-upgrade` turned the rules of suspension off. | They are off only if the cluster begins below version 4. |
| `unanswered` excused any cut link, until the wait was answered. | It excuses a cut between the two shards, until 5 s after it heals. |
| No rule demanded that a wait behind a timer gets its input. | `input-behind-timer` does, for inputs from 4 ms after the due time. |
| Any fault excused a message that expired for a suspended loop. | Only a turn that takes as long as the time to live does. |

**Not changed.** Neither checker takes an allowance back once the cluster's time has caught up, since no bound on that is promised.
The simulation keeps its two amendments. One splits the leases at the true changes of leader, which `verify` can only sample. The other drops reads beside any fault of a node or a link, and could be narrowed to the faults of the wait's shard and of the catalog.

**Cost.** None for the engine.

**Test.** `TestAClockThatMovedExcusesOnlyLaterTimesThatAreOffByAsMuch`, and the plants of `promisecheck`.
