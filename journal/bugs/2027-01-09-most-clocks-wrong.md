# A shard whose clocks are mostly wrong keeps the wrong time

**Found by** the audit of the documents at 41c8fb7b, which missed a proof.

**How it shows.** Two of a shard's three clocks are an hour ahead for over a minute. A timer that is due in half an hour fires.

**The limit.** In one history the clocks of A and B jump ahead by an hour, and C's is right. In another, all three machines are suspended for an hour, in which their monotonic clocks stand still. A and B then correct their clocks, and C does not.
Every reading of a clock and every message is the same in both. The second has one wrong clock, so its overdue timers must fire, and so they fire in the first. A larger cluster could ask more clocks, but the guarantees define a shard's time by those of its replicas.
The same goes for a cluster of one node, whose clock is its majority.

**What the proof leaves out.** That timers wait after such clocks are corrected is [lasting-clock-jump](2027-01-02-lone-clock-jump.md), which stays an open bug.

**Test.** `TestMostClocksThatAreAheadFireTimersEarly` in `internal/testing/sim` shows the limit, and that one such clock fires nothing.

**The independent check of the proofs at 45e0d0f3**, by reading. It holds if only the shard's replicas are asked, and in a larger cluster that is a choice. In the second history all machines must have been switched off, because `CLOCK_BOOTTIME` shows an ordinary suspension.

**Since [one time for the cluster](../2027-01-10-one-time.md)** a timer is early only if the majorities of both the catalog and its shard are ahead. A majority of the clocks of the catalog and [of its leader's neighbours](2027-01-10-catalog-clocks-move-all-shards.md) can make all timers late, and expire messages early.
A new era of that time, after a step of over 2 s or a reboot of all the catalog's machines, cannot reach a node that is cut off, which then orders its inputs by the old one.
