# A replica said that it waited to hear from two nodes that were both answering

**How it showed.** In the simulation one disk was wiped, and a second node then rebooted on an older copy. The shard waited, rightly, but the wiped replica did not say that entries were missing.

**Cause.** It suspected only peers that knew of a loss. The older copy knew of none, and so its short log passed for an answer that was merely out of date.

**Fix.** Any peer that is not verified is a suspect. A replica speaks of missing entries only once each peer has answered since it learned of them, and until then names the peers that have not.

**Test.** `TestAPeerThatLacksWhatItOnceHadIsNamedAsTheCauseOfAWait` in `internal/raft/recovery/exhaustive_test.go` fails without the fix, and so did seed 4 of `TestSeeds`.

**Cost.** None.

**Review.** An independent review read the fix, and tried a wait that it had not met: the only sound disk is wiped just after a loss was accepted. The replica pointed to the disks and to `millrace recover`, as it should.
