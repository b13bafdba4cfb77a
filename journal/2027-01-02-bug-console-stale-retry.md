# "Retry" on a stale row reset the retries of a job

**How it showed.** Somebody had given the job 10 retries and resolved its incident. "Retry" on the old row set them to 1.

**Cause.** The console changed the job before it knew that the incident was still open.

**Fix.** It tries to resolve the incident first, and gives the job a retry only if the engine answers that it has none. These are two requests, so retries that somebody gives in the milliseconds between them are still replaced.

**Test.** "a retry of an incident that has been resolved leaves the job as it is" in `console/test/slips.spec.ts`. It fails without the fix.

**Cost.** One more request for a job without retries.

**Review.** A second person only read the fix, and the refusal in the engine on which it relies. The gap between the two requests remains.
