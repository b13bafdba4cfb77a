# Timers are late on nodes that lose their processor time

- **Found by** the independent audit of the tests that changed before 41c8fb7b.
- **Showed as** timers up to 23.5 s late on saturated cores, with the recorder's seeds 93202 and 93203. The expected failure for this had been deleted.
- **Cause:** timers are admitted by the speed that a node has at the time, and an accepted one cannot be refused later.
- **Fix:** none. The bug is open.
- **Test:** `TestTimersAreOnTimeWhileOthersTakeMostOfTheCPUTime` is that expected failure again, with its load unchanged. Its timers are 9.6 s late, and each must fire once.
