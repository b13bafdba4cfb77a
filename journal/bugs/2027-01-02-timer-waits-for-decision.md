# While a decision could not be looked up, the timers on the other paths of its instance stood still

**How it showed.** One path of an instance waited for the version of a decision, and a timer fired on another. The journal showed `TIMER_FIRED` on time, but the next element was entered only after the decision.
That normally takes one commit. It lasts as long as the catalog is down if the decision is not deployed, or if the leader's node has rebooted and does not know what is. A form did the same.

**Cause.** Results [wait for a pending decision](2027-01-02-decision-sees-later-variables.md), so that it does not see the variables of later events.

**Fix.** A timer that falls due while a task waits for the catalog goes on (`internal/process/kept_variables.go`). The task first keeps the variables that it sees, and its decision or form is evaluated with those.
The elements after it see what the timer's path has written, as they would after a job.

**Left open by that fix.** Messages, signals and results still wait, and so does a timer behind one of them. Keeping variables does not help there. Let two messages each lead through a decision to a script that appends the message's depot to a list.
The first script needs the first depot, and the second needs the list that the first has written. If the second message went on, the first script would have to see some of its writes and not others, and the second could not be right before the first has run.
So one of the two waits, and P5 and P9 give way to the right answer. For that reason a cycle whose own path leads to the waiting task waits too, and a timer that was due before the task began to wait. So does a timer if the tasks would keep over 1 MiB, or more than the instance has room for.
Results, and the timers behind them, also wait for [a long path without a loop](2027-01-02-long-path-sees-later-variables.md), for the same reason.

**Test.** `TestATimerMovesItsInstanceOnWhileAnotherPathWaitsForTheCatalog` in `internal/shard/decision_test.go` and `TestADecisionAndAFormKeepTheirVariablesWhenATimerPassesThem` in `internal/process/kept_variables_test.go` fail without the fix.
`TestAResultMovesItsInstanceOnWhileAnotherPathWaitsForTheCatalog` in `internal/shard/known_issues_test.go` was expected to fail.

**Cost.** A task that a timer passes journals its variables once more, in the new event `VARIABLES_KEPT`, and they count towards the instance's 4 MiB until it has its answer.

**Review.** An independent review read the fix, and ran the random models with decisions added, through repairs, snapshots and replay. Nothing broke. The way in which decisions were counted as steps [mixed variables](2027-01-02-long-path-sees-later-variables.md), which is an older bug.

**Closed.** [Shards now resolve bindings from their own rows](../2027-01-08-bindings.md), so a decision is a part of its run, and the kept variables are gone. Both tests of `internal/shard` pass, in `decision_test.go`.
Their shards now have a leader that answers a first use, as a real one does from its node's cache. `TestACellThatIsCutOffFromTheCatalogDecidesAndCalls` shows with whole nodes that this needs no catalog.
