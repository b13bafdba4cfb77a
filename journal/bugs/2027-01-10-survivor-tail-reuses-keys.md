# A recovery used the keys of lost jobs and definitions again

**Found by** an independent check of the operator's tools at `7db3989f`.

**How it showed.** The result of a lost job completed another job, and the key of a lost definition started another process.

**Cause.** A leader that was cut off had logged requests that it could not commit. `millrace recover` went on from that log, and committed them ahead of the record of the loss. Keys were skipped only after them.

**Fix.** A leader that steps down [removes such entries](../2027-01-10-a-leaders-own-tail.md). That entry also says which cases are left.

**Cost.** One more write to the log when a leader loses its majority with requests in flight. No format changes.

**Test.** `TestALeaderThatWasCutOffKeepsWhatItAcknowledgedAndUsesNoLostKey` in `internal/testing/sim`, and `TestACatalogsLeaderThatWasCutOffUsesNoLostKeyOrVersion` in `internal/testing/sim`.
`TestASurvivorWithEntriesThatWereReplacedUsesNoLostKey` is expected to fail. It shows two of the cases that are left, and both also showed on real nodes.
