# A path with more than 32 decisions or steps ran with a later event's variables

**How it showed.** Three messages each led through a multi-instance of 40 decisions to a script, which logged the depots Hull, Kiel and Kiel instead of Leeds, Hull and Kiel.
In a burst of 24 requests, half of the paths had a later request's variables from their very first element. No fault was needed.

**Cause.** [Postponed results](2027-01-02-bug-event-variables-mixed.md) must not starve beside an endless loop, so they went on after 32 steps, and each decision counted as one. From then on every step resumed a result,
even if the path of the one before had not yet entered an element.

**Fix.** A result is overdue only when the instance has not caught up for 3 s. Decisions that are pending together count as one step. Each overdue result leaves 32 steps to the path of the one before it (`internal/process/backlog.go`).

**Still open.** A path that runs for longer than that, or for 1,024 steps, still sees later variables. Whether a loop ends cannot be decided. A result may be what ends it, and may be a timer's, so it cannot wait without a bound.

**Test.** `TestAPathOfManyStepsKeepsItsVariables`, `TestAPathOfManyDecisionsKeepsItsVariables` and `TestOverdueResultsDoNotOverwriteEachOther` in `internal/process/backlog_test.go` fail without the fix.
`TestAPathThatTakesMinutesKeepsItsVariables` is expected to fail.

**Cost.** Beside an endless loop, a result goes on after 3 s instead of 32 steps, and the results behind it one in 32 steps instead of one in each. That delays a timer's path behind them too. Snapshots have two more numbers.
