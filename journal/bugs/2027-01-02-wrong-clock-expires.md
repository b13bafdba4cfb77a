# With one wrong clock and one node down, live messages read as expired

**How it showed.** Through a healthy node, 13 of 36 messages with 30 minutes to live read `EXPIRED`.

**Cause.** A replica went by its node's own clock until it led with a quorum of clocks.

**Fix.** Followers keep track of the agreed time too. A replica that has never had it runs on from the time in its log, which can only be behind.

**Test.** `TestAWrongClockDoesNotMakeALiveMessageReadExpired` in `internal/testing/sim/clocks_test.go` fails without the fix. In the reproduction, no message reads `EXPIRED`.

**Cost.** None.

**Review.** An independent review ran the reproduction again, and the test for 30 seeds. Both held.
