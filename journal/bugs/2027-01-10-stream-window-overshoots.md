# A job stream's window sometimes grows once too often

**How it showed.** In an independent check on crowded cores, `TestAStreamKeepsItsWorkerBusyAndHoldsNoMoreThanThatFinishesInTime` failed in 2 of 43 runs with 32 threads and jobs of a minute.
The stream held 112 or 124 jobs, where 96 are allowed. No lease ran out. It also failed without this version's change to the window, and in none of 220 later runs.

**Cause.** The threads finish at the same instant, so a round counts part of one batch with the next. A round that is counted low and one that is counted high look like a gain of a fifth, and the window grows again.

**An attempt that failed.** We held the window for a round unless the gain was at least two fifths. The largest window in 36 runs was then 81, but a worker with 200 threads stayed at 43% of its throughput. It is open.
