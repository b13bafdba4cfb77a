# call-loop-outruns-bound: the work around calls was not counted

**Found by.** The independent check of extreme use at `41c8fb7b`.

**How it showed.** Ten endless loops around a call activity made their instance's timer 17 to 39 s late.

**Cause.** A run's count left out a call's output mappings, and the variables that a multi-instance's calls copy. Beyond the shared bound, each run could still do a step's worth of counted work, which was then seconds.

**Fix.** The mappings count. Beyond the shared bound, a run is also charged at least half of what the meter has measured for it.

**Test.** `TestLoopsAroundCallsShareTheBoundAheadOfATimer` in `internal/shard`.

**Cost.** Behind runs that have used up the shared bound, a call with a megabyte of variables can now get `RUN_TOO_LONG`.
