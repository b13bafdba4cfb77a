# A fenced poll that is cut off leases jobs to nobody

**Found by** an independent check.

**How it showed.** Workers polled `withLease` or under a `maxActive` while their node lost its peers for 7 s. After four such faults, 22 jobs were leased for an hour, although no answer had them.

**Cause.** A job whose activation could not be stored was given back by a single call, which ended after 4 s.

**Fix.** Giving back is an abandonment like any other. The node repeats it until the shard has answered, and the poll is in doubt meanwhile.
A new leader now answers such a call only once it has the leases. It used to note the call for later, and forgot it if it was deposed first.

**Cost.** None.

**Test.** `TestAJobWhoseActivationReachedNoWorkerIsFreeUnderEveryLeader` in the simulation, and `TestANewLeaderOffersNothingUntilItHasTheLeases`.
