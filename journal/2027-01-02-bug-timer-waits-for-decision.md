# While a decision cannot be looked up, the other paths of its instance stand still

**How it showed.** One path of an instance waited for the version of a decision, and a timer fired on another. The journal showed `TIMER_FIRED` on time, but the next element was entered only after the decision.
That normally takes one commit. It lasts as long as the catalog is down if the decision is not deployed, or if the leader's node has rebooted and does not know what is. P5 and P9 give way then. A form does the same.

**Cause.** Results [wait for a pending decision](2027-01-02-bug-decision-sees-later-variables.md), so that it does not see the variables of later events.

**Still open.** No fix was built. A timer's path can write variables too, so letting it pass would bring the wrong answer back. A fix has to keep the variables that the decision is to see.

**Test.** `TestATimerMovesItsInstanceOnWhileAnotherPathWaitsForTheCatalog` in `internal/shard/known_issues_test.go`, which is expected to fail.

**Cost.** None.
