# An overload outlasts the load in a slow cell

**Found by** [a run on 400 machines](../runs/2027-01-10-where-the-time-goes-on-400.md). Timers were 110 s late, and one cell refused starts for 80 s after the load.

**Causes, and what was removed.** See [the mesh under overload](../2027-01-10-the-mesh-under-overload.md). In [a second run on 400](../runs/2027-01-10-the-400-again.md) at the same rate, timers were at most 2.4 s late, and refusals ended after 6 s.

**Still open.** In `TestOverloadEndsInACellThatIsSlowToAnswer`, in `internal/testing/sim`, a cell at a third of the speed refuses a light load 10 s after an overload, and the test is expected to fail.
Those refusals come from its leaders, and not from the nodes that receive the starts. We think that it is still running the steps of what it accepted, since a leader knows neither its speed nor a start's later cost in the first seconds.

With [one throttle](../2027-01-10-one-throttle.md), four seeds refused 0, 0, 14 and 21 starts afterwards, where five had refused 27 to 51. The slow cell's leads change a dozen times during the load, and a new leader does not know what a start costs.
The lead would have to carry that with it. The test expects the failure only in the runs that show it.
