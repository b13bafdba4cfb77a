# A start listener or an ad-hoc instruction overtook an earlier result

**How it showed.** In a suspended instance, a job's result was acknowledged. Then the job of a start listener was completed, or a worker activated an element of an ad-hoc
subprocess. That element ran without the earlier result's variables.

**Cause.** These two did not join the backlog, so their elements were entered before the results in it were written.

**Fix.** The result of every execution listener is postponed like any other. A path of an ad-hoc subprocess gets its scope at once, and its first element is entered in its turn.

**Test.** `TestAStartListenerDoesNotOvertakeAPostponedResult` and `TestAnAdHocJobDoesNotOvertakeAPostponedResult` in `internal/process/backlog_test.go`, which fail without
the fix. `FuzzAPauseChangesNoOutcomeOfARandomModel` now draws start listeners too.

**Cost.** None beyond that of any postponed result.

**Review.** An independent review moved a token whose listener's result was postponed, fuzzed random repairs for two minutes, and saw the start listener's test fail without the fix. It held.
