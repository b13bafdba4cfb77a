# Over a flapping link, a write ended only if a whole commit fitted between two losses

**How it showed.** With [a second fsync](2027-01-02-damage-before-receipt.md) in each commit, `TestALeaderThatFlapsFastStillAnswers` failed at 5 of 24 seeds. A request made 35 attempts in 7 s and got 504, although its shard had a leader throughout.

**Cause.** Whenever a frame was lost, the router gave up its attempt and made a new one. The reply to the old one no longer counted, and the new one needed a commit of its own. No spacing of the attempts helped.

**Fix.** A read, or a write that is in doubt already, is sent again as the same attempt. A node remembers the writes that come over a link which has lately lost frames, and answers a copy with the reply to the original (`transport/router/copies.go`).
A network may repeat and delay frames in the same way, so the rules for a refusal are unchanged.

**Test.** That test now passes at all of 50 seeds. `TestAnAttemptOutlivesTheLossOfFrames` and `TestACopyOfAWriteGetsTheReplyToTheOriginal` in `internal/transport/router` fail without the fix.

**Cost.** A node keeps up to 4,096 replies of at most 1 kB, and adds none while its links are sound. A copy that the leader does not remember costs one round trip more than a new attempt did.

**Review.** An independent review traced a copy through a restart, a new term, forwarding, eviction, a split and a refused start. The table only saves time: the leader's rule of one term and ascending ids keeps a copy out of the log, and
a write is copied only when it is in doubt, so no refusal of a copy reaches its client as one. An operator's order to set something aside is outside that rule and may be logged twice, as before; it is safe to repeat.
Both unit tests fail without the fix. Sixty new seeds of lost, repeated and late frames beside flaps, kills, floods and moves broke no rule. A read may now be served twice from 50 ms after a loss instead of 500 ms, for at most 16 requests in a tick.
