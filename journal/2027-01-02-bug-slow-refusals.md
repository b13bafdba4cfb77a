# Under overload, some refusals take seconds

**How it showed.** On 48 machines, refusals took 2 s at p99 and up to 3.6 s, and recovery took 51 s. The simulation shows the 2 s once a leader's apply loop is slow.

**Cause.** A start joins a queue that is less than 200 ms old. If that queue then moves slowly, the start is refused only after the 2 s that any request may wait. The slow recovery has not been reproduced, and its cause is not known.

**Still open.** No change was made. Refusing queued starts sooner would also refuse bursts that are now served within 2 s, so it needs measuring on separate machines first.

**Test.** `TestASlowMachineRefusesStartsPromptly` in `internal/testing/sim/late_test.go` is expected to fail. It does not show the slow recovery.

**Cost.** None.
