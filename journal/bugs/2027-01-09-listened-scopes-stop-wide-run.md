# listened-scopes-stop-wide-run

- **Found by** the independent check of the fixes to models at 0a9e454c, in that of [start-listener-undoes-later-result](2027-01-09-start-listener-undoes-later-result.md).
- **How it showed.** A multi-instance of 6,000 items that contained an event subprocess with any listener got `RUN_TOO_LONG`.
- **Cause.** Each write walked all the items, and the run was charged for that.
- **Fix.** Only non-interrupting event subprocesses with start listeners cause the walk, and it no longer counts towards the run.
- **Test.** `TestAListenedEventSubProcessDoesNotStopAWideRun`.
- **Cost.** See [wide-decisions-turn-quadratic](2027-01-09-wide-decisions-turn-quadratic.md).
