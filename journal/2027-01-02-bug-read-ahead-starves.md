# Reading ahead takes half a core, and starts are refused 10 s before a storm

**How it showed.** With 125,000 cold timers for each one-core node, about 4,000 starts were refused in the 10 s before they were due, and 13 without reading ahead.

**Cause.** A leader reads all the instances that are due within 10 s as fast as eight loops can, and has its followers do the same. Those loops do not give way to requests.

**Still open.** Making the readers yield after each row did not help. Without them, 107,000 timers had fired after 30 s, where with them all had after 23 s. So merely slowing them would make timers later for the sake of starts, which is the wrong order.
A fix has to begin as early as the number of timers requires, at a small share of the core, and keep the rows until they are due. That has not been tried. Until then, spread the due times or add nodes; [Performance](../docs/performance.md#storms-and-fan-outs) has the sizes that held.

**Test.** `TestReadingAheadLeavesMostOfTheCoreToRequests` in `internal/shardhost/readahead_test.go` is expected to fail. It counts the rows that are read in one tick.
