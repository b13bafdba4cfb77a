# Starts were accepted whose timers then fired far more than 5 s late

**How it showed.** 6,000 starts that were due at one instant, each with a costly script, were all accepted, and their last timer was 17 s late. A steady flood with a timer of 10 s was over 35 s late.

**Cause.** A firing ran the whole step that follows it, so its cost was unknown. Admission limited a rate of work, and knew nothing of due times.

**Fix.** A timer that is half a second behind has a fixed cost on average. Costly steps after it wait in a second queue of its process, whose backlog refuses that process's starts (`shard/step_allowance.go`).
One timer in 32 is booked in a table by due time (`shard/timer_bookings.go`). From that and its measured speed, the leader finds the times at which it would fall 3 s behind while leading twice its share (`shardhost/timer_admission.go`).
It then previews the first step of that process's starts, and refuses those that would add a timer there, before they are logged (`shardhost/start_gate.go`). No command reads a booking or that speed.

**Still open.** Instances that are running can set more timers for one instant than fit. That only gets their process's starts refused. No fix exists: the due time may come with a job's result, which P7 lets in, a timer may be neither
dropped nor made an incident, and a shard fires only so many in 5 s. The same goes for a start by message or call until its first timers have shown the crowd.
Nor can the starts be refused instead. Two runs can be the same until the last start has been answered, and then get results with spread due times in one and a single due time in the other.
To be safe in both, a shard could hold no more waiting instances than it fires in 5 s, whatever their timers turn out to be, and even then one result can set thousands. This is the contract's third conflict.
The costly steps themselves [are as late as before](2027-01-02-steps-after-timers-late.md).

**Test.** `TestTimersFireInTimeWhateverTheStepsAfterThemCost` in `internal/shard/step_allowance_test.go`, `internal/shardhost/timer_admission_test.go` and `internal/testing/sim/storms_test.go` fail without the fix.
In both reproductions the latest `TIMER_FIRED` is now 0.6 s late. `TestAStormOfTimersThatRunningInstancesSetIsOnTime` is expected to fail.

**Cost.** A postponed instance is loaded and written once more. Storms of over about 170,000 timers for each core are refused, although up to twice as many are on time if no machine is lost. Previews can take a fifth of the control loop.

**Review.** An independent review found that [previews could fill the control loop](2027-01-02-previews-fill-control-loop.md), and that [the metrics hid postponed steps](2027-01-02-postponed-lateness-unseen.md). A third ran both reproductions, which held. On three one-core nodes, 150,000 timers for each were accepted and 1.7 s late, and a larger storm was refused at 176,000.
