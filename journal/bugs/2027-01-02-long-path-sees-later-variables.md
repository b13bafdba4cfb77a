# A path with more than 32 decisions or steps ran with a later event's variables

**Closed.** An instance now [takes one input at a time](../2027-01-08-one-input-at-a-time.md). The code and the tests that this entry names are gone, and their cases are in `internal/process/testdata/order`.

**How it showed.** Three messages each led through a multi-instance of 40 decisions to a script, which logged the depots Hull, Kiel and Kiel instead of Leeds, Hull and Kiel.
In a burst of 24 requests, half of the paths had a later request's variables from their very first element. No fault was needed.

**Cause.** [Postponed results](2027-01-02-event-variables-mixed.md) must not starve beside an endless loop, so they went on after 32 steps, and each decision counted as one. From then on every step resumed a result,
even if the path of the one before had not yet entered an element.

**Fix.** A result is overdue only when the instance has not caught up for 3 s. Decisions that are pending together count as one step. Each overdue result leaves 32 steps to the path of the one before it (`internal/process/backlog.go`).
Only a loop makes a result overdue, after 32 turns. Work without one, such as a multi-instance activity, always ends, so results wait for it however long it takes and whatever fails meanwhile.

**Still open.** A loop that runs for 32 turns, 32 steps and 3 s, or for 1,024 steps, sees later variables. No engine can avoid that. Take a loop that spins until a message sets a variable. The message is acknowledged, so its variables
must be written after some number of turns, or they are lost. Now take a loop that would have ended by itself one turn later. Whether a loop ends cannot be decided, so some such loop gets the same treatment, and sees the message's variables.
Giving each path its own copy of the variables does not help, because the first loop would then never see the message.
Beside such a loop, each overdue result leaves only 32 steps to the path before it. So a longer path sees later variables even if it has no loop of its own.

A timer whose turn has come goes on after 3 s beside any path, and what its own path writes is seen. By the clock it has fallen due while that path was running, as it may beside a job.

**Test.** `TestAPathOfManyStepsKeepsItsVariables`, `TestAPathOfManyDecisionsKeepsItsVariables` and `TestOverdueResultsDoNotOverwriteEachOther` in `internal/process/backlog_test.go` fail without the fix.
So does `TestAPathThatTakesMinutesKeepsItsVariables`, and `TestNoKindOfEndlessWorkStarvesTheBacklog` has six ways to spin. `TestALoopThatTakesMinutesKeepsItsVariables` is expected to fail,
and so are `TestALongPathBesideAnEndlessLoopKeepsItsVariables` and `TestAPathThatTakesMinutesDoesNotSeeWhatATimerWrites`.

**Cost.** Beside an endless loop, a result goes on after 3 s instead of 32 steps, and the results behind it one in 32 steps instead of one in each. That delays a timer's path behind them too.
Beside a long path without a loop, results and [the timers behind them](2027-01-02-timer-waits-for-decision.md) wait for its end. Snapshots have three more numbers.

**Review.** An independent review saw that a change of leader of 3 s was enough to mix the variables of 40 decisions in a row, and added the rule about loops. In 12,000 random models with loops, of which 203 spun beside a postponed result, none starved it.
A third ran seven more kinds of endless loop, through gateways, terminate end events, escalations and conditions. Beside each, a timer moved the instance on after 3 s, or 3.4 s behind a signal, and a cancellation ended it at once.
Beside nested multi-instance activities of nine million items, a timer and a cancellation did the same, but a timer behind a signal was still waiting after 15 s, which is [the recorded cost](2027-01-02-timer-waits-for-decision.md).
The third also found that [a loop kept messages in the inbox](2027-01-02-loop-starves-inbox.md), which is an older bug.
