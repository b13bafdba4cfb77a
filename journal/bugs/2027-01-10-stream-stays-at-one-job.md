# A job stream stayed at one job for a worker that could do hundreds

**Found by** an independent check of the [stream's window](../2027-01-10-stream-window.md), with the TypeScript SDK's `streamJobs`. No release has it.

**How it showed.** Of 200 jobs of 2 s with a lease of 5 s, 189 were left after 20 s. `a46fcb10` had done all after 2 s.

**Cause.** One such job at a time gives a rate at which 1.67 fit into two thirds of a lease. That was rounded down, so the worker could never show a higher rate.

**Fix.** The stream counts the part of the present job that should be done by now, and sends one more job as soon as a worker with one thread would finish that in time.

**Test.** Five more workers in `TestAStreamKeepsItsWorkerBusyAndHoldsNoMoreThanThatFinishesInTime`. Four failed before. The fifth has one thread, and loses no lease.
