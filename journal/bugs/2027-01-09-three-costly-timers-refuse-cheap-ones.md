# Three costly instances get a process's cheap starts refused

- **Found by** the independent check of the fixes to admission after 7f921593, which has it too.
- **Showed as** 503 for 2,845 of 3,000 starts with a cheap script after one date, behind three with a costly one, on an idle node.
- **Cause:** the first three rehearsals set the estimate. Later ones come once a second and only when a timer is set, which the refusals prevent.
- **Fix:** each time that a site's timers have doubled, one rehearsal need not wait for that second. While they are far below the estimate, up to three more follow, which outnumber the rest (`shardhost/foresight.go`).
- **Cost:** about one more rehearsal for each doubling, within the same share of the apply loop. Costly timers that fill a date before any cheap one is set still get the cheap ones refused, since that date is full.
- **Test:** `TestThreeCostlyInstancesGetNoCheapOnesRefused` fails without the fix.
