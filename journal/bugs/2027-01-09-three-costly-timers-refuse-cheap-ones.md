# Three costly instances get a process's cheap starts refused

- **Found by** the independent check of the fixes to admission after 7f921593, which has it too.
- **Showed as** 503 for 2,845 of 3,000 starts with a cheap script after one date, behind three with a costly one, on an idle node.
- **Cause:** the first three rehearsals set the estimate. Later ones come once a second and only when a timer is set, which the refusals prevent.
- **Fix:** none has been tried. The bug is open. A site with a crowd would have to rehearse a sample of its stored timers.
- **Test:** `TestThreeCostlyInstancesGetNoCheapOnesRefused` is an expected failure.
