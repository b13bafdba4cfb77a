# A leader whose links lose or jumble many frames keeps the lead

**How it showed.** Seed 259 of `TestSeeds` broke `failover-ridden-out` once a slow replica no longer [excused its whole shard](../2027-01-02-stricter-verify.md). For 10 s, one node lost 40% of its frames, and half of the rest took up to a second.
It kept the lead, and writes through healthy nodes got 504. With such links at a leader for 20 s, 30 of 40 scripted runs had a 504, and none broke another rule.

**Cause.** Enough heartbeats get through that nobody campaigns. A leader [gives up the lead](../2027-01-01-slow-links.md) when its shortest round trips are long, and some of these are still short.

**Fix.** Lost frames count towards [a replica's delay](../2027-01-08-leadership.md), so the leader passes the lead on, or its followers take it. The checker no longer excuses such answers.

**Test.** `TestALeaderBehindLossyLinksCostsTheOthersNoAnswer` in `internal/testing/sim/slow_links_test.go`. It held in 60 seeds.

**Cost.** None.
