# old-backlog-ends-differently

**Found by** the comparison of 4,027 instances of `55b86ba7`, in [One input at a time](../2027-01-08-one-input-at-a-time.md#old-instances).

**How it shows.** An instance is suspended under `55b86ba7` and gets two messages without a time to live. The first leads to the wait for the second.
After the upgrade and the resumption, it never gets the second. The same script without the upgrade loses it too, so the first release has this fault itself.

**Cause.** That release gave each input its wait as it arrived, and corrected the choice later. It let the second message expire, because no wait was open for it.
Today's rules keep such a message only for a suspension that began under them.

**Narrowed.** Work without a stored cause now counts from just after the journal's last event before the resumption, when all its inputs had come. So the second message is taken, if it is still stored.
An earlier time could give a wait a message from before its own cause, since nothing says which event led to which token.

**Mended.** Each token that the first release left counts from the event that moved it, and the journal is folded anew where a snapshot has lost that time (`shard/calltrees/thaw.go`).
The other differences in the comparison are choices that the first release had journalled already, and P4 keeps those. That is argued, and the comparison was not run again.

**Tests.** `e2e/testdata/upgrade/old_backlog_ends_differently.py`, and `old_backlog_in_snapshot.py` and `old_suspension_misses_message.py` beside it.
