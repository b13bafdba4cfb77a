# The feed did not report the commits that a recovery had taken back

**Found by** an independent check of the operator's tools at `7db3989f`.

**How it showed.** A reader got no 409, and kept events that no journal had. The export to PostgreSQL stopped at a duplicate key.

**Cause.** A leader that was cut off had logged requests that it could not commit. `millrace recover` went on from that log, and committed them ahead of the record of the loss. They took the numbers of lost commits, and counted as kept.

**Fix.** A leader that steps down [removes such entries](../2027-01-10-a-leaders-own-tail.md). That entry also says which cases are left.

**Cost.** One more write to the log when a leader loses its majority with requests in flight. No format changes.

**Test.** `TestALeaderThatWasCutOffKeepsWhatItAcknowledgedAndUsesNoLostKey` in `internal/testing/sim`. It checks keys and not the feed, for which we ran the check's script again.
