# Held waits keep an accepted loss from ever being repaired

**Found by** the review of [no timeout on safety](../2027-01-10-no-timeout-on-safety.md), which asked what else the deadline of 30 s had been ending. No release has it without that deadline.

**How it showed.** In the simulation, an instance opened 5,000 waits for a key whose shard was down. After that shard's loss was accepted, the instance's shard had still not reported five minutes later, so the losing shard held its messages for good.

**Cause.** The losing shard answered each wait with "not yet", so the wait kept its place in the sender's window until its call timed out. That shrank the window for the backlog to one envelope. The report that would have ended the wait was behind them all in the same outbox.

**Fix.** The losing shard asks for such an envelope to be sent again, which frees its place. That alone changed nothing, because the repeats kept the window of one full. So such an answer now widens the window too, and the repair ends within 15 s.

**Test.** `TestAnOutboxFullOfHeldWaitsDoesNotKeepALossFromBeingRepaired` in `internal/testing/sim` failed with neither change, and with only the first.
