# A copy that did not fit began again every second

**Found** by an independent check. Two sound nodes sent 11 to 13 GiB in 70 s, for stores of 664 MiB.

**Cause.** Only observers obeyed the back-off.

**Fix.** `fetch`, which every copy goes through, obeys a back-off for its replica. A copy whose claim is refused ends with its first chunk, and
begins again as soon as its size is free.

**Cost.** A copy that runs out of room on its way waits for the back-off, even if room is made sooner.

**Test.** `TestACopyThatRepeatsIsCounted`, which had relied on the quick repeat, and now requires the pause.
