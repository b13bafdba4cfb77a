# A handler's context outlived its lease

**Found by** the independent check of the clients at 41c8fb7b.

**How it showed.** After a link had stalled for 5 s, a handler began with a whole lease although another worker had the job.

**Cause.** The worker counted the lease from the job's arrival.

**Fix.** The answer says how long the node held the poll, and the worker counts from its sending plus that. A job whose lease has ended goes to `OnError` and is not begun.

**Test.** `TestAHandlerGetsOnlyWhatIsLeftOfTheLease` in `client`.

**Cost.** `Jobs` has the new field `waited`. A poll that stalls on its way to the node shortens the handler's time by as much.

At first the node counted up to its answer, so a pause of the node still prolonged the handler. It now counts up to its fetch. `TestAPauseAfterAFetchDoesNotCountAsAWaitForJobs` shows that.
