# Polls for ever new job types left any number of them on the control loop

**How it showed.** In a test of the dispatcher, each wave of short polls for new types added 20,000 of them, which every tick then walked.

**Cause.** A type was kept for 8 s after its last poll. The limit on types applied only to those that other nodes told of.

**Fix.** While a node has more than 65,536 types, it forgets one as soon as it has no polls, jobs or demand.

**Test.** `TestPollsForEverNewJobTypesLeaveABoundedNumberBehind` in `internal/cluster/dispatch/dispatch_test.go` fails without the fix.

**Cost.** During such a flood, a worker that is between two polls may have to wait for the next hint of jobs.

**Review.** An independent review read the fix, and saw the test fail without it.
