# The second landing of cluster version 5

2027-01-10. It was for speed. The [README](../../README.md#known-issues) lists every open bug.

## What is broken or missed

- No goal for speed is met. [The table below](#what-stands-in-the-way) says why.
- The new admission makes requests wait longer in an overload: results had 2.5 to 3.7 times the p99 on separate machines, and refusals come after 807 ms instead of 32.
  Two overloads on contended cores [collapsed for an unknown reason](../2027-01-10-one-throttle.md), and their logs were not kept. It also limits how fast a population may grow.
- Large nodes are a quarter cheaper, but their median latency has doubled.
- Folders of `4aaf1baa`, which was never released, come over only by backup, because the rules' revision has risen. Those of `7db3989f` open as before.
- [Two times](../2027-01-10-two-times.md) and [pairs by default](../2027-01-10-pairs-by-default.md) are built on the branches `time` (`e0e496c5c`) and `pairs` (`eec470fd4`), and are neither checked independently nor in the product.
  Each has a record of its state in `journal/runs`. With the first, a blackout beside a dead machine still refuses starts until the catalog returns. With the second, one partition can stop a shard that serves today.
- [The quarantine](../2027-01-10-quarantine.md) needs all replicas to be up, and covers only the entering and leaving of elements. A thousand instances stood their shard for up to 10.6 s.
  The generator of fatal inputs is not begun.
- One promise is weaker: without the catalog, [a connector may keep an earlier version](2027-01-10-check-of-halts-and-partitions.md). The guarantees also gained an exception for a call that overlaps a deletion, which stays listed as a bug.
- hashed-element-keys-collide, backup-damage-unnoticed, erasure-leaves-more-than-listed, survivor-tail-reuses-keys, drill-promotion-stops-primary and the `old-` bugs got no new attempt.
- Three tests are weaker, as [their review](2027-01-10-check-of-speed-changes.md) says. `TestOverloadEndsInACellThatIsSlowToAnswer` passes whether or not its known issue shows, and its bound of 5 s depends on the seed.
- The fixes that the checks made themselves, the pace of copies, and the last two changes to the simulated operator have had no independent check.
- A full run at `e43a8775` failed twice, both times in a test: [a race](../bugs/2027-01-10-tests-race-with-a-late-check.md), and the rule `held-wait-unlisted`, which blamed the earlier release during an upgrade.
  That rule, which used to be excused everywhere, is now left out only of upgrades. Neither change has had a review.
- The profile that guides the compiler was not renewed, and nothing ran on 400 machines.

## What stands in the way

| Goal | Reached | What stands in the way |
|---|---|---|
| 300 µs on three eight-core nodes | 341 to 347, from 467 to 489 | The profile is flat, and longer rounds cost latency; see [the rounds](../2027-01-10-rounds-of-large-nodes.md) and [the timing](2027-01-10-second-landing-timed.md). |
| A score of 2,000 on twelve eight-core machines | No | At 1,000 a core they are 38% idle with a p99 over 100 ms. Calls wait for the batch interval, which is also what makes them cheap. From 1,300 on, both builds stall for a reason that was not traced. |
| A season of 800 a core | No. The cost fell by at most 8%. | Look-ups fell from 28 to 17 for each shipment, but [writes then wait for the core](../2027-01-10-cheaper-reads-in-a-season.md). Four of the six proposed changes were not built, and no season ran at full size. |
| A capacity on 48 machines of 85% of their goodput | At most 76%, from 68% | In most seconds some machine loses a quarter of its time. [Leads now leave a cell](../2027-01-10-leads-that-flow.md), but followers' work cannot. |
| A capacity and a score on 48 and 400 near those of twelve | At most 83% on 48, and no score | Calls make 32 hops instead of 13, so the goodput itself is only 83%; see [the runs](2027-01-10-version-5-on-separate-machines.md). |
| A score of 3,300 for ten minutes on one core | 1,800 | A shipment costs 357 µs on those machines, so a full core could do 2,800. |

## What it mends

Eleven wrong answers, four holes in roles, partitions in a cluster that relays, dead nodes that were never given up, and two waits for other shards. A panic in a step now costs one instance.
Three independent checks found six bugs that these changes had caused, two of them losses, and mended each.
The three seeds that were expected to fail are now scripts, or were mistakes of the simulated operator.
