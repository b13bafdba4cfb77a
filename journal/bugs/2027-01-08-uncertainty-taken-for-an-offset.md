# A shard that was unsure of the time made its waits count as opened later

**How it showed.** One simulated seed in 500 broke P2. A message without a time to live was sent 150 ms after the time of a wait, and reached nobody. One of the instance's replicas had a clock that was 200 ms behind, and the other two did not outvote it yet.

**Cause.** A shard measures the offset to another's clock between the bounds of its own time, and took their width from its latest entry. But a leader waits out most of its uncertainty before it proposes, so an entry's bounds are narrow while the clocks still differ. The shard so took the lower bound for its time, found the mailbox to be 191 ms ahead, and added that to a wait which had been stamped with the upper bound.

**Fix.** The width now comes from the replica's latest reading of the clocks (`Env.Uncertainty`). It costs nothing while they agree.

**Test.** `TestAShardThatIsUnsureOfTheTimeDoesNotTakeThatForAnOffset` in `internal/testing/sim`.
