# A leader whose clocks were all frozen stamps with the old time

**Found by** the authors of [one time for the cluster](../2027-01-10-one-time.md). By argument `a46fcb10` has it too, since its readings of other clocks aged by a clock that is frozen as well.

**How it shows.** A leader's machine stands still for 300 ms, with its raw, monotonic and wall clocks. Until its next frame, its interval lies 300 ms before that of the others.

**The limit.** In one history the machine runs, and a request arrives at time t. In the other it is frozen at t, another shard acknowledges a write, and the same request arrives as it thaws.
The leader has seen the same in both, so it gives the same stamp, which is out of order in the second. A follower cannot tell the second from a slow link.

**What the proof leaves out.** It holds only for a leader that stamps without asking. A round trip before each stamp would end it, and could not hide behind the commit. The guarantees assume that a machine's oscillator keeps its rate.

**Test.** `TestALeaderWhoseClocksHaveAllStoodStillHasTheOldTimeUntilItsFirstFrame` in `internal/transport/mesh` shows the limit, and that the next frames end it.
