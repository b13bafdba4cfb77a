# After a recovery, one repeated message never arrived and another came twice

**Found by** an independent check of the operator's tools at `7db3989f`.

**How it showed.** Message A got 504 at a leader that was cut off. Message B was acknowledged by the other two nodes, which were then lost. After both were repeated, 10 of 10 instances on other nodes had B twice, and never got A.

**Cause.** A leader that was cut off had logged requests that it could not commit. `millrace recover` went on from that log, and committed them ahead of the record of the loss. So A got B's key, and the journals' B passed for deliveries of A.

**Fix.** A leader that steps down [removes such entries](../2027-01-10-a-leaders-own-tail.md). That entry also says which cases are left.

**Cost.** One more write to the log when a leader loses its majority with requests in flight. No format changes.

**Test.** `TestALeaderThatWasCutOffKeepsWhatItAcknowledgedAndUsesNoLostKey` in `internal/testing/sim`.
