# A type with maxActive stops over long links

**Found by** an independent check.

**How it showed.** With nodes 400 ms apart, a worker did not get 67 of 96 jobs in a minute, and each attempt added a `JOB_UPDATED` to their journals.

**Cause.** The permit, the fetch and the stored lease take six round trips, and had to fit a fixed life of 2 s.

**Fix.** A draw renews its permit every 250 ms until it ends, and its write gets twice the time that its fetch took. See [the rule of dispatch](../2027-01-10-dispatch-rule.md).

**Cost.** One more call for each 250 ms of a slow draw. A round trip of over 800 ms is still too long, because a renewal takes two and must fit the life.

**Test.** `TestALimitedTypeFlowsOverLongLinks` in the simulation, and `TestARenewedPermitCountsForAsLongAsItIsRenewed` in `leasing`.
