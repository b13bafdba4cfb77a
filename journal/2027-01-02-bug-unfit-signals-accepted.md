# A signal is accepted although its deliveries cannot be made in 5 s

**How it showed.** A signal for 6,000 subscribers that each run a costly script reached another process's subscribers after 53 s.

**Cause.** Admission looks only at what earlier signals still owe. A delivery runs the whole step that follows it, and deliveries go by the instances' age, whatever their process.

**Still open.** No fix has been tried yet. The sender is no longer told that all is well, because [the acknowledgement waits for the deliveries](2027-01-02-bug-signal-overtaken.md), but they are as late as before. A delivery that is behind could only leave its event, and queue the rest for its own process.

**Test.** `TestASignalIsRefusedUnlessItsDeliveriesFitIntoFiveSeconds` in `internal/shard/known_issues_test.go` is expected to fail.
