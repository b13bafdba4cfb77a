# Leaders in the clients' region

Date: 2027-01-10
Status: current

**The problem.** Over three regions, two thirds of the requests first travel to a leader in another region. The aim is 1.5 round
trips for a start at the median, and 3 for a job's result or a message. **That aim is not met.**

## The options

| | |
|---|---|
| The planner puts the zone's nodes first in each placement | Not built. A placement never changes, so naming a zone would move every shard, and the planner balances by the first replica. |
| **A group's favourite is its first replica in that zone** | Chosen. It moves no data. A cell has its nodes in three zones, so the zone's nodes share the leads as the cells share the keys. |

Each node says in the catalog whether it is in the zone, so all replicas agree on the order, also while the flag is being rolled out.
The favourite then asks for the lead by the usual trial. The rules for slow and strained leaders still hold, so this is only a preference.

## What it gains

These are medians of 61 starts in the simulation, on an idle cluster with one node in each region, exact clocks and round trips of 70 ms.
`TestLeadersInTheClientsRegionSaveARoundTrip` repeats the first column. The second has `--max-clock-error 1ms`, which should cut the wait for the cluster's time short.

| | A start | With a bound of 1 ms | Uncertainty of the time on the clients' node |
|---|---|---|---|
| Leaders in all regions | 212 ms | 211 ms | 141 ms |
| Leaders in the clients' region | 141 ms | 141 ms | 71 ms |

So a start takes two round trips instead of three. We expected the bound to take the second away, and it did not. We have not found out
whether the bound applies there, so this does not yet say what the cluster's time costs.

**A wrong guess.** The first test named the zone in two rolling restarts, and expected the gain at once. It got 219 ms. The catalog's lead had
moved each time, and the uncertainty was 151 ms. That shrank by 0.27 ms a second, and the start with it, to 177 ms after
160 s. So the gain takes about five minutes to arrive after the keeper of the time has moved. The test now measures two clusters from their founding, by the same limit.

## What is left

- Find the second round trip. Measure job results and messages, and all of it on real nodes and under load.
- A router without a replica of a shard still tries the first of the placement first, and is then redirected.
- Nothing warns if the nodes' flags differ, or name a zone that no node has.
