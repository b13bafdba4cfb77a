# A refusal by a quota was taken for overload

**Found by** [an independent check](../runs/2027-01-10-check-of-cold-reads-and-quotas.md).

**How it showed.** After a quota had refused a start, a busy node refused the process's next starts as being over their share, without naming the quota.

**Cause.** The layers passed a refusal's cause to each other as English. The frontend looked for the quota's words in it, and the gateway's load shedder did not look at all.

**Fix.** Every refusal for lack of room has an `api.Reason`, from the leader to the client's answer and the metrics. Both shedders ask `flow.IsOfProcess` about it, and no code searches a refusal's text. A refused answer is two or three bytes longer.

**Test.** `TestARefusalThatSaysNothingOfTheLoadHoldsNoStartBack` in `internal/gateway`.
