# A leader that keeps freezing keeps the lead

**How it showed.** On `55b86ba7`, one of 12 nodes was frozen for 200 ms in every 250, or for 0.6 s in every 2 s. It still led after 36 s, and the p99 of starts rose from at most 43 ms to between 171 and 409 ms. A leader that was also deaf made timers 11 s late.

**Cause.** Each freeze is shorter than the election timeout. A node's lag is an average of round trips that are capped at 50 ms, so the many quick ones hide the freezes. The deaf leader stayed because Raft checks its quorum by ticks, of which it had one for each waking, and each sent a heartbeat.

**Fix.** The time for which a node is held up is part of [its delay](../2027-01-08-leadership.md), and followers replace a leader whose answers are old. With freezes of 300 to 950 ms at a deaf leader, the latest timer in the simulation went from 11.5 s to 0.9 s.
A first fix had the deaf leader step down by its own clock, which gave 3.0 s.

**Test.** `internal/testing/sim/stutter_test.go`.

**Cost.** None.
