# Under overload, some refusals took seconds

**How it showed.** On 48 machines, refusals took 2 s at p99 and up to 3.6 s, and recovery took 51 s. The simulation showed the 2 s once a leader's apply loop was slow.

**Cause.** A start joins a queue that is less than 200 ms old. If that queue then moved slowly, the start was refused only after the 2 s that any request may wait.

**Fix.** A start that has waited for 500 ms behind other work, beside the time that commits take, is refused. A process can save up a burst of 400 ms at most, so one that was admitted still fits.

**Test.** `TestASlowMachineRefusesStartsPromptly` in `internal/testing/sim/late_test.go` fails without the fix. Separate machines were not measured again. Twelve nodes on three cores of a busy machine were offered 12,000 shipments a second, in single runs.
Refusals took 0.12 s at p99, and recovery 4 s. With builds competing for those cores they took 1.5 s and 4 s, and at `2224b8c` 0.18 s and 6.5 s. So the slow recovery did not show.
Twenty-four nodes on those cores did not recover in two minutes, but the load that followed was twice what they had completed, so that run shows nothing.

**Cost.** A burst of a process whose cost is not yet known is cut off after 500 ms instead of 2 s. A node that is short of CPU time outside its apply loops can still be slow to pass a refusal on.

**Review.** An independent review read the fix, and saw its test fail without it. With three nodes, 3,000 callers and a busy loop on one core, the answers to starts took 1.9 s at p99 and up to 2.7 s, acceptances included.
