# The survivor of the catalog exited at each attempt to recover it

**Found by** an independent check of the operator's tools at `7db3989f`.

**How it showed.** `millrace recover --gone` made the node exit, and its last words told the operator to move the only copy of some shards aside.

**Cause.** A leader that was cut off had logged requests that it could not commit. `millrace recover` went on from that log, and committed them ahead of the record of the loss. A deployment among them took the version of a change that the other nodes' caches had, so the node found its own cache to be of another history.

**Fix.** A leader that steps down [removes such entries](../2027-01-10-a-leaders-own-tail.md). That entry also says which cases are left.

**Cost.** One more write to the log when a leader loses its majority with requests in flight. No format changes.

**Test.** `TestACatalogsLeaderThatWasCutOffUsesNoLostKeyOrVersion` in `internal/testing/sim`.
