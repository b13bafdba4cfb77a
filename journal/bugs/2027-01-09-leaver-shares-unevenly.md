# One survivor kept most of a dead node's leads

**Found by** sweeps of `TestTheShardsOfANodeThatLeavesAreSharedByTheOthers`, whose case `one-follower-behind` failed at seeds 13, 15 and 1000000006.

**How it showed.** Nine seconds after the death, one survivor led 15 shards and the other 9.

**Cause.** A leader out of turn passed the lead on after 40 ticks in a row at which its node had clearly more work. Work varies from tick to tick, and each dip began the count anew.

**Fix.** A dip takes one from the count (`Seat.evensOut`).

**Test.** `TestADipInTheWorkDoesNotPutOffEveningOut` in `internal/raft/leadership`. The simulation's test is unchanged, and passes at those seeds.

**Cost.** A lead also moves if the imbalance holds at only most ticks. It moves only to the replica that is next in line, so it cannot go back and forth.
