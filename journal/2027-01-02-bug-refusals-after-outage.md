# Starts were refused for 2 s after an outage had ended

**How it showed.** A check of the promises saw starts refused for 2 to 3 s after a majority had come back, on idle nodes. In the simulation, 100 timers that fell due during the outage were enough.

**Cause.** A timer that is over 2.5 s late refuses its process's starts for a second, and the other nodes shed them for a second more. After an outage the first batch is always that late, even if it fires all that is due.

**Fix.** Late timers refuse no starts in a leader's first second. A backlog that outlasts that still does.

**Test.** `TestAFewTimersThatAnOutageHasMadeLateRefuseNoStarts` in `internal/testing/sim/late_test.go` fails without the fix. `TestABacklogOfTimersGetsItsProcessesStartsRefused` in `internal/shardhost` covers the other side.

**Cost.** A process with a real backlog gets one more second of starts after an outage. A cycle that is still over 2.5 s behind after it has fired refuses starts at once, as before.
