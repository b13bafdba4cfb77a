# old-backlog-ends-differently

**Open.** **Found by** the comparison of 4,027 instances of `55b86ba7`, in [One input at a time](../2027-01-08-one-input-at-a-time.md#old-instances).

**How it shows.** An instance is suspended under `55b86ba7` and gets two messages without a time to live. The first leads to the wait for the second.
After the upgrade and the resumption, it never gets the second. The same script without the upgrade loses it too, so the first release has this fault itself.

**Cause.** That release gave each input its wait as it arrived, and corrected the choice later. It let the second message expire, because no wait was open for it.
Today's rules keep such a message only for a suspension that began under them.

**Narrowed.** Work without a stored cause now counts from just after the journal's last event before the resumption, when all its inputs had come. So the second message is taken, if it is still stored.
An earlier time could give a wait a message from before its own cause, since nothing says which event led to which token.

**Fix left to try.** A message that expired before a later input is still missed. Each token's time could be found by replaying the journal. The other differences need the first release's corrections back in `process/drain_v1.go`, which was most of what the rewrite deleted.
Resuming such instances before the upgrade avoids those differences, as the changelog says.

**Test.** `e2e/testdata/open/upgrade/old_backlog_ends_differently.py` shows the missed message, and `old_suspension_misses_message.py` beside it the mended case.
