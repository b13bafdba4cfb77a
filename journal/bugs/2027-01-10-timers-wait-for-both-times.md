# Timers are late on a shard whose clocks differ from the cluster's time

**Found by** an [independent check](../runs/2027-01-10-check-of-time.md) of one time for the cluster. On `a46fcb10`, a duration was on time on a shard whose clocks were steadily wrong.

**How it shows.** A cell's clocks are a minute ahead or behind, and its timers of 10 s take 70 s.

**Cause.** A timer is set by the later of the two times, and fires by the earlier.

**Why it stays.** The shard cannot tell which of the two is right, and either can be corrected at any moment. Going by one alone then [fires timers early](2027-01-10-catalog-clocks-move-all-shards.md), and a delay is the lesser harm.
That is no proof. With two times in each row, a timer could go by its shard's clocks alone, which would also end [lasting-clock-jump](2027-01-02-lone-clock-jump.md).

**Test.** `TestTimersAreLateOnAShardWhoseClocksDifferFromTheClustersTime` in `internal/testing/sim/one_time_steps_test.go` is expected to fail.
