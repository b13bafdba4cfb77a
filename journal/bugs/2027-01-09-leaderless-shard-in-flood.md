# A shard once had no leader during a flood

**Found by** an aimed run of `verify` with seed 13, on a machine with twice as much load as cores. It broke `ready-does-not-blink` once, which takes 2 s without a leader.

**Still open.** Its record was not kept, and [fourteen floods](2027-01-02-slow-to-count-again.md) did not bring it back.
Nor did six more with that seed, on five nodes that shared three cores with six busy loops.
We also tried to provoke it in the simulation, with a flood on three nodes that each ran for a third of the time and stopped for up to 1 s at random. In twenty runs, replicas fell behind, but none reported that it had no leader.
`TestStarvedNodesKeepTheirLeadersInAFlood` keeps that check. No test shows the bug, and without a cause no fix has been tried.
