# After a restore, a deadline beats a lost write that had come in time

**Found by** an independent check, by reading. The simulation shows it.

**How it shows.** A message is acknowledged a minute before its wait's deadline, but after the last point. The standby is promoted an hour
later. The timer fires, and the message that is then sent again finds no wait.

**Cause.** The backup lacks the message, and a repeat has the time at which it arrives.

**Why no default can mend it.** Take two runs with the same backup. In the first the message was acknowledged and lost, and its sender repeats it
some time after the restore. In the second it was never sent. Up to that repeat the new cluster has had the same inputs in both, so it acts alike.
In the second it must fire the timer within 5 s of serving, as after any outage. So it fires it in the first too, if the repeat takes longer than that.

Holding the timers until an operator lets them go gives up those 5 s, and is still not enough. A third run, whose message is first sent after the
deadline, looks just like the first, and there the timer must win. Only the sender could say when it was first answered, and no protocol that we serve carries that.
A restore that begins suspended would thus only let the operator choose between two wrong answers. It was not built.

**What bounds it.** Only the writes after the last point are concerned, so a shorter `--backup-every` leaves fewer.

**Test.** `TestAnOverdueTimerFiresBeforeALostMessageIsSentAgain` in `internal/testing/sim` shows the limit.
