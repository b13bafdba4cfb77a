# A leader that keeps freezing keeps the lead

**How it showed.** On `55b86ba7`, one of 12 nodes was frozen for 200 ms in every 250, or for 0.6 s in every 2 s. It still led after 36 s, and the p99 of starts rose from at most 43 ms to between 171 and 409 ms. A leader that was also deaf made timers 11 s late.

**Cause.** Each freeze is shorter than the election timeout. A node's lag is an average of round trips that are capped at 50 ms, so the many quick ones hide the freezes. The deaf leader stayed because Raft checks its quorum by ticks, of which it had one for each waking, and each sent a heartbeat.

**Fix.** Only the deaf leader is mended. It now measures by the clock how long it has heard no follower, and steps down after 1.6 s. One tick counts for at most 0.6 s, so a pause of a whole host deposes nobody. In the simulation, with freezes of 300 to 950 ms, the latest timer went from 11.5 s to 3.0 s.

**Still open.** A leader that stutters but hears keeps the lead. The lateness of its ticks could be added to its lag. But a loan of the lead also compares the work done in a tick, which a stuttering node overstates, and an overload makes ticks late too. That needs measurements on a busy host, and has not been built.

**Test.** In `internal/testing/sim/stutter_test.go`, `TestALeaderThatStuttersGivesUpTheLead` is expected to fail. The other two tests there cover the fix.

**Cost.** None.
