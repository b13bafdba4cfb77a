# A cancellation that is sent again skips the `canceling` listeners

**How it showed.** By rereading the documents' caveats. A second cancellation is how an operator ends an instance whose listeners never answer.
A stock client that resends a cancellation after a lost reply has no request id, so its repeat does the same, and the listeners' jobs are cancelled.

**Still open.** Skipping the listeners should take an explicit option, and a plain repeat should change nothing. That changes a documented way to end an instance, in the API, the command line and the console.
A repeat with the same request id is safe.

**Test.** `TestAResentCancellationLeavesTheCancelingListenersTheirJobs` in `internal/process/repeated_cancel_test.go` is expected to fail.
