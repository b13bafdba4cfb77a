# Tests of webhooks with a megabyte of variables get 504

**Found by** `make test`, twice, under the race detector.

**Cause.** Such a test takes 2 s of CPU time under the race detector, and a call has 10 s on the wall clock. It failed again when it got a sixth of a core.
The code has not become slower: the four tests take 1.5 to 1.7 s of CPU time without the detector, both at `2cccab07` and now, in three runs of each.

**Fix.** `connect.Config` has the call's timeout, whose default is unchanged. The four tests judge what a call delivers and not how soon, so they set five minutes.
All other tests keep the default, and some wait for it. The package no longer needs to run alone.

**Test.** `TestThreeVersionsGetVariablesThatFitOnlyApart` passed under the race detector on one core beside eight busy loops, in 65 s.
