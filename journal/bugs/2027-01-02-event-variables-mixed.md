# The path of a message or signal ran with a later one's variables

**How it showed.** Two signals reached 3,000 waits of one instance, and the paths counted 1,240 and 4,760. Three messages for a suspended instance all logged the last depot. The results of jobs on parallel paths were mixed in the same way.

**Cause.** A step without budget, or in a suspended instance, wrote its event's variables and left the token on its flow. The next event overwrote them.

**Fix.** While an instance has work left, each result joins a backlog (`internal/process/backlog.go`). It is written, and its element left, only when all before it has run. A later write by a client still wins, a termination writes the results that it cuts off, and variables beyond 4 MiB wait on disk. An endless loop holds a result up [only for a while](2027-01-02-long-path-sees-later-variables.md). A signal that would terminate a scope first lets the backlog run. Other interrupting events [wait for their turn](2027-01-02-interruption-cuts-off-paths.md).

**Test.** `TestAPauseChangesNothingThatAPathSees` in `internal/process/backlog_test.go` and `TestThePathsOfAWideSignalDoNotSeeTheVariablesOfTheNext` in `internal/shard/batches_test.go`. They and `TestAnInterruptingSignalDoesNotCutOffThePathsOfAnEarlierOne` fail without the fix, and both original reproductions now hold. `FuzzAPauseChangesNoOutcomeOfARandomModel` compares random instances with suspended copies.

**Cost.** Three new events, and new fields in snapshots. A postponed result's variables are journalled twice, and cannot be read from the instance until its turn. Beside a long run of elements, its path begins later. A wide instance is saved after 256 KiB of journal at the latest, because a large backlog would otherwise make loading it take a whole budget.

**Review.** Paths through [a decision or a form](2027-01-02-decision-sees-later-variables.md) still saw later variables, and
[start listeners and ad-hoc instructions](2027-01-02-listener-overtakes-result.md) overtook the backlog. Both are mended. The original reproductions hold, and so does the
comparison with suspended copies for 12,000 random models.
A step could resume a hundred results with half a megabyte each, and now ends after about 10 ms of that work. That fix had no test, so another independent review wrote `TestAStepResumesOnlyAFewResultsWithLargeVariables`, which fails without it.
