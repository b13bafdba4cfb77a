# Starts that were spread over ten processes passed the admission of costly timers

- **Found by** the independent check of clients' records at 7f921593. 41c8fb7b has it too.
- **Showed as** 78,653 of 80,408 instances that were still active 10 s after their timers, on three one-core nodes. Each of ten processes had a timer of 2 s and then a script of 2.5 ms. A tenant with 20 such processes got ten times the starts of a tenant with one.
- **Cause:** sites that had an estimate used up the budget for rehearsals, so the others counted as free. Each process had a burst of its own. And a crowd at one date counted only the process's own steps.
- **Fix:** steps are judged for all processes together. A site that has set eight timers is rehearsed without waiting for the budget, and its earlier timers are then charged too.
  The steps after durations share one bucket of 1.5 s (`flow/predicted.go`). A process with costly steps sees those of the others in a crowd, and the more costly sites there are, the sooner they are [counted one by one](2027-01-09-slow-nodes-accept-storm.md).
- **Test:** `TestTenProcessesTakeOnNoMoreStepsAfterTimersThanFit` was 13 s late in both its cases, and is now 2.8 and 4.0 s late. The reproduction held once each with 10 and with 40 processes, and the tenants got 4,748 and 6,097 starts.
- **Cost:** while many new sites are busy, rehearsals can take a third of a leader's time, for two rehearsals each. Hundreds of processes still set too many timers before each has been rehearsed,
  which is part of [steps-after-timers-late](2027-01-02-steps-after-timers-late.md).
