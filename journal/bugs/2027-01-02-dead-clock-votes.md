# A dead node's last clock reading and one wrong clock made a majority

**How it showed.** A node whose clock was 30 days ahead was killed, and within a second another clock jumped. All timers of 48 hours fired, and no later timer did.

**Cause.** The readings of the three clocks were up to 1.5 s old, and were combined as if they held at one moment.

**Fix.** The mesh notes when each clock, its own included, was first read or last jumped. It combines a clock only with readings that were taken since. So it goes by the clocks that have not jumped, or else by the readings from after the jump.

**Test.** `TestADeadNodesLastReadingDoesNotConfirmAJump` in `internal/transport/mesh/clock_test.go` fails without the fix, and tries errors from 200 ms to 30 days. In the reproduction, none of the 60 timers fires.

**Cost.** While the third replica is down, writes wait for one fresh reading after a clock has jumped.

**Review.** An independent review ran the reproduction again, which held, and saw the test fail when stale readings were combined.
