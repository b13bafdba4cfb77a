# A leader's alarms multiplied, until forty ordinary processes saturated the nodes

**How it showed.** Forty processes with timers of 2 s shared 300 starts a second. Three nodes used 2.2 cores, fell behind and refused starts.

**Cause.** An earlier alarm did not cancel the later one. When that rang, it polled, and the poll set an alarm for each queue that was due sooner than the one before it.

**Fix.** `loop.Alarm` rings only for its last setting. A leader has one, and a poll sets it once. The commit wait also left a timer behind at each wake-up, and now uses an alarm too. The other timers of `shardhost`, `raft/replica`, `transport/mesh` and `cluster/dispatch` are each guarded by a flag, or belong to one request.

**Test.** `TestAlarmsDoNotMultiply` in `internal/shardhost/timer_scheduler_test.go` counts the timers that are set, and fails without the fix. In the reproduction, forty processes now take 0.57 cores and one takes 0.60, with no refusal.

**Cost.** None.

**Review.** An independent review read the scheduler and ran the reproduction again. Forty processes took 0.52 cores and one took 0.47.
