# Reads went by the log's last time after a blackout

**Found by** an independent check, on real nodes. An earlier one had named the lead reads-before-the-time.

**How it showed.** After all machines rebooted, expired documents and their links were served, and messages that had been read as `EXPIRED` were `BUFFERED` again.

**Cause.** A leader without the cluster's time estimates it from its last entry. Only [job deadlines](2027-01-10-deadline-from-before-blackout.md) waited for the real one.

**Fix.** Such a leader answers no read that depends on the time: those of messages, documents, statistics, timers by the hour, and the brief reading of an instance, which says when it was taken. The router asks again.
Instances are hidden by the time in the log, which never goes back.

**Cost.** Those reads wait as long as writes do after a blackout.

**Test.** `TestAnExpiredMessageIsNotReadAsBufferedAfterABlackout` in `internal/testing/sim`.
