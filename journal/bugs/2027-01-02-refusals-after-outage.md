# Starts were refused for 2 s after an outage had ended

**How it showed.** A check of the promises saw starts refused for 2 to 3 s after a majority had come back, on idle nodes. In the simulation, 100 timers that fell due during the outage were enough.

**Cause.** A timer that is over 2.5 s late refuses its process's starts for a second, and the other nodes shed them for a second more. After an outage the first batch is always that late, even if it fires all that is due.

**Fix.** Late timers and cycles refuse no starts in a leader's first second, nor in the second after its shard has gone for 2 s without a commit. A backlog that outlasts that still does.

**Test.** `TestAFewTimersThatAnOutageHasMadeLateRefuseNoStarts` in `internal/testing/sim/late_test.go` and `TestAFewTimersThatAFreezeHasMadeLateRefuseNoStarts` beside it fail without the fix. `TestABacklogOfTimersGetsItsProcessesStartsRefused` in `internal/shardhost` covers the other side, and
`TestALateCycleGetsStartsRefusedOnlyOnceItHasHadTimeToCatchUp` both sides for cycles.

**Cost.** A process with a real backlog gets one more second of starts after an outage. On a shard whose commits are always over 2 s apart, only its queues refuse starts.

**Review.** The first fix went by the leader's term alone. An independent review found that a frozen leader keeps its term, and that cycles were left out, and mended both. In three freezes of 10 s on real nodes,
765 attempts had been refused for late timers, and now none was. Ten were refused as too much work, out of the burst that had waited through a freeze.
A third found the same gap, and then attacked that mend in the simulation, with six seeds each: all nodes killed, all links cut, freezes of 3 to 60 s, and two freezes in a row. No start was refused.
A fourth tried pairs of freezes of 1.9 to 10 s, of two nodes and of all three, and no start was refused. A real overload still is: in a flood of costly timers on three real nodes, 54,677 attempts were refused, each within 0.55 s,
and no timer was more than 2.2 s late. The tests of the freeze and of cycles fail without the mend.
