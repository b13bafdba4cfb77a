# TLS connections and the queues to peers did not follow the budget

**Found by** a review of the known limits.

**How it showed.** It was read from the code, and not run.

**Cause.** The default number of connections did not allow for TLS, which nearly doubles their memory. Each lane had a queue of 32 MiB for each peer, at any budget.

**Fix.** With TLS the default is 2,500 connections for each GiB. The queues share an eighth of the budget. One grows only while it has less than is left free, and may always have 256 KiB and one more frame, so peers that read nothing cannot keep frames from the others.

**Cost.** A node with TLS and under 4 GiB refuses connections sooner. A small node drops frames to a slow peer sooner, and they are sent again.

**Test.** `TestTheDefaultNumberOfConnectionsAllowsForTLS` and `TestQueuesShareTheirMemoryAndLeaveSomeForTheNext`.
