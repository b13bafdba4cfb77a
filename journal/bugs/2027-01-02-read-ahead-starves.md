# Reading ahead took half a core, and starts were refused 10 s before a storm

**How it showed.** With 125,000 cold timers on three one-core nodes, about 4,000 starts were refused in the 10 s before they were due, and 13 without reading ahead.

**Cause.** A leader read all the instances that were due within 10 s as fast as eight loops could, and had its followers do the same. The block cache could not hold so many, so they were read again when their timers fired.

**Fix.** A leader reads at most 7,680 rows a second, or a quarter of that while its node is crowded, and one more for each timer that fires and each delivery. It counts the cold timers of the next five minutes, and begins a large storm as early as half that pace requires.
Each replica keeps the rows until they are written. Followers' reads give way in a burst.

**Test.** `TestReadingAheadLeavesMostOfTheCoreToRequests`, `TestALargeStormIsReadEarlyAndSlowly` and `TestReadingAheadGivesWayOnACrowdedNode` in `internal/shardhost/readahead_test.go` fail without the fix. [Performance](../runs/performance.md#the-peak-night) has the night that showed it.

**Cost.** Kept rows take up to a sixteenth of the memory budget. A leader scans up to 16,000 keys of timers a second in order to count them. One that is elected just before a large storm has read less of it by then.

**Review.** An independent review checked that every kind of write drops a kept row, including write sets and the purge after a split, and that the tests fail without the pace or without that. In two runs of the night that showed the bug, the p99 was at most 135 ms in each of the 13 seconds from 14 s before the storm.
