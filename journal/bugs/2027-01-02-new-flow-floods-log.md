# The first costly starts of a process delayed a bystander, and sometimes had it refused

**How it showed.** `TestALoadDelaysNoBystander/costly_starts` failed for 69 of 300 seeds before the fixes of timers, and for 24 after them. The bystander's start took over 250 ms, or was refused, always within a second of the flood's beginning.

**Cause.** While a flow's cost is unknown, each of its commands claimed twice as much of the window as the one before. An idle leader also assumes the meter's nominal speed. So six or seven commands were logged before the first was applied, and on a slow node each took 50 ms.

**Fix.** Each claims four times as much as the one before, so at most five are logged.

**Test.** `TestOnlyAFewCommandsOfANewFlowAreLoggedBeforeTheirCostIsKnown` in `internal/flow/scheduler_test.go` fails without the fix. The unchanged simulation test now passes for all of 400 seeds.

**Cost.** The first burst of a flow that has been idle for a minute gets two fewer commands into its first commit.

**Review.** An independent review read the fix, saw its test fail without it, and ran the simulation test with one more seed, which passed.
