# A cancellation that is sent again skips the `canceling` listeners

**How it showed.** By rereading the documents' caveats. A second cancellation is how an operator ends an instance whose listeners never answer.
A stock client that resends a cancellation after a lost reply has no request id, so its repeat does the same, and the listeners' jobs are cancelled.

**Fix.** Skipping the listeners takes the option `skipListeners`, which also works on the first cancellation. A plain repeat changes nothing.
It gets 404, because that is what a client that resends already expects. Success would have let a script that relies on the old meaning believe that the instance had ended, while the refusal names the option.

**An option that lost.** We could have kept the old meaning for a repeat that comes late, or with a request id of its own. A client can resend at any time, and two callers can cancel one order, so both were guesses.

**Test.** `internal/process/repeated_cancel_test.go`.
