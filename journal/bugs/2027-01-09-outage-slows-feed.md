# Readers of the feed slow down while some shards are down

**Found by** [the runs with shards that are down](../2027-01-08-shards-that-are-down.md). It is still open.

**How it showed.** With 6% of the shards down, readers of the feed kept only 75 to 95% of their rate.

**Likely cause.** A page's time is mostly waits for a flush at each hop. The longer paths around dead relays, and the pings for dead shards, add such waits.

**Test.** `TestReadersOfTheFeedKeepTheirRateBesideADeadCell` in `internal/testing/sim` is expected to fail, and asserts that the readers keep 90%. It runs 48 nodes twice from each of three seeds, once with two nodes of a cell killed, and counts four readers'
pages in 3 s, from about 12 s into the outage. An earlier test (`075a7afb`) never saw a steady rate, because the simulation moves the batch interval from 1 to 20 ms every 20 s. This one keeps that of an idle node.

| Starts a second | Pages without the outage | With it |
|---|---|---|
| 155, as in the real runs | 2,216 | 2,159 (97%) |
| 500, as in the test | 1,966 | 1,881 (96%) |
| 1,000 | 1,676 | 1,569 (94%) |

At the first rate, the refusals of the dead shards took about 0.6% of the readers' time. In the first ten seconds or so they take most of it, while each node finds out, which the guarantees allow.

**An attempt that failed.** "Try again to let senders avoid a distant dead relay" (`3b74974f`) gave each sender two live paths again. The readers got 1,842 pages instead of 1,881, so "Take back the avoiding of distant dead relays" (`a4ccd2bc`) undid it.
That speaks against detours as the cause. Fewer pings were [tried before](../2027-01-08-shards-that-are-down.md), and would delay a shard's return.

**What is left.** Dead nodes are relays too, and without them some shortest paths are longer, whatever the routing. Whether that explains all of the loss has not been shown. Nothing has been measured on 48 real nodes with quiet cores since relaying nodes flush sooner.
