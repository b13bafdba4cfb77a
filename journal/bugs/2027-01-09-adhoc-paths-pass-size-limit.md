# adhoc-paths-pass-size-limit: declared variables passed the limit

**Found by.** The independent check of extreme use at `41c8fb7b`.

**How it showed.** Each path of an ad-hoc subprocess declared a variable with a name of 60,000 bytes. One instance grew to 1 GB, and its cancellation killed the nodes.

**Cause.** Neither the name nor its copies were checked. A multi-instance's items could grow the log of compensation in the same way.

**Fix.** A new deployment with such a name of over 256 bytes is refused. The copies count before paths begin, for stored models too. A scope whose variables would be kept for compensation gets an incident once the instance has twice its limit.

**Test.** `TestTheVariablesThatPathsDeclareCountTowardsTheLimit` and `TestVariablesThatAreKeptForCompensationAreBounded` in `internal/process`.

**Cost.** None within the limits. An instance that has grown already stays that large.
