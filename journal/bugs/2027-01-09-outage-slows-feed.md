# Readers of the feed slow down while some shards are down

**Found by** [the runs with shards that are down](../2027-01-08-shards-that-are-down.md). It is still open.

**How it showed.** With 6% of the shards down, readers of the feed kept only 75 to 95% of their rate.

**Likely cause.** A page's time is mostly waits for a flush at each hop. The longer paths around dead relays, and the pings for dead shards, add such waits.

**What is left to try.** Relaying nodes now flush sooner while they are idle. Measure that on 48 real nodes with quiet cores, and mend what remains.

**Test.** There is none, and the bug was not reproduced for this entry. A test could count pages in simulated time on 48 nodes, before and during the outage, while other clients start instances.
