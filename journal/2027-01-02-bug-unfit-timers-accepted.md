# Starts are accepted whose timers then fire far more than 5 s late

**How it showed.** 6,000 starts that were due at one instant, each with a costly script, were all accepted, and their last timer was 17 s late. A steady flood with a timer of 10 s was over 35 s late. Other processes were unharmed. It is also what remains of [late-cycles-unseen](2027-01-02-bug-late-cycles-unseen.md).

**Cause.** Admission limits a rate of work, and knows nothing of due times. It learns what a process's timers cost only once some have fired, and forgets that in about ten seconds.

**Still open.** No fix has been tried. Charging a guess for each timer would refuse the loading of instances whose timers are cheap or far apart, and would still not see that many share an instant.
A fix has to give a firing a fixed cost, by postponing the steps that follow it, and to book that cost for the second in which it is due, across splits and moved timers. Until then, spread the due times, or put costly work into a job.

**Test.** `TestAStartIsRefusedUnlessItsTimerCanFireInTime` in `internal/flow/known_issues_test.go` is expected to fail. Its timers are 20 s and 10 s late.
