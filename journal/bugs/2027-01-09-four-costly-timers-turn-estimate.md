# Four costly instances in a row outvote the cheap ones before them

- **Found by** the independent check of the fix for [three costly instances](2027-01-09-three-costly-timers-refuse-cheap-ones.md), which caused it. No release has it.
- **Showed as** 503 for 2,748 of 3,000 cheap starts on an idle node, after 15 cheap ones and then four with a costly script after their timer. `954f2048` took all.
- **Cause:** the extra rehearsals at a doubling of a site's timers are of consecutive timers, and went on whether they were cheaper or costlier than the estimate.
- **Fix:** only those that are far cheaper go on (`shardhost/foresight.go`).
- **Cost:** a costly crowd behind a few cheap instances is noticed by one rehearsal for each second or doubling, much as before that fix.
- **Test:** `TestAFewCostlyInstancesDoNotOutvoteEarlierCheapOnes` fails without the fix.
