# A signal has its turn before a late timer, and the wait behind that misses it

**Open.** Found by an [independent check](../runs/2027-01-10-check-of-suspension.md), on six real nodes. It is what remains of [late-timer-expires-message](2027-01-10-late-timer-expires-message.md), where a46fcb10 gives the signal to no wait behind a late timer.

**How it shows.** A non-interrupting cycle, due after 7 and 14 s, leads to a signal wait. The instance's shard is down from 2 to 24 s, and the signal is acknowledged at 17 s.
Without the outage both waits get it. With it only the first does, and the second waits on without a note.

**Cause.** A signal is one input of an instance, and reaches the waits that this has in its turn. The first wait collects it, and it then goes ahead of the second occurrence, although that was due before it was sent.
The instance's mark keeps the second wait from collecting it again. By the code, the same follows if the first wait was open all along, because `fire` gives an instance its signals before a timer.

**Options, none of them built.** Giving the signal a second turn would break the rule that it is one input, on which the marks rest. The sound fix is to fire a family's timers that were due before a signal was first logged ahead of
that signal. That needs the signal's time at its name's shard in every delivery, and a place in the family's queue for overdue timers by their due times.

**Test.** `TestASignalReachesTheWaitsBehindAllTimersThatWereDueBeforeIt` is expected to fail.
