# After a renaming, a repeat reached a second instance

**Found by** the review of the connectors' tests after the refusals. No release has it.

**How it showed.** An instance took a call. A deployment renamed the wait's message, and an instance of the new version took the call's repeat.

**Cause.** The cluster knows a repeat within one name and key, and only those of starts were guarded.

**Fix.** The catalog refuses a change that may send an input elsewhere. See [the decision](../2027-01-10-where-an-input-goes.md).

**Test.** `TestNoDeploymentLetsARepeatReachASecondInstance`.

**Cost.** Renaming or rekeying a connector's message needs `acceptRepeats` or a new source.
