# An overload outlasts the load in a slow cell

**Found by** [a run on 400 machines](../runs/2027-01-10-where-the-time-goes-on-400.md). Timers were 110 s late, and one cell refused starts for 80 s after the load.

**Causes, and what was removed.** See [the mesh under overload](../2027-01-10-the-mesh-under-overload.md). In [a second run on 400](../runs/2027-01-10-the-400-again.md) at the same rate, timers were at most 2.4 s late, and refusals ended after 6 s.

**What remained.** In `TestOverloadEndsInACellThatIsSlowToAnswer`, in `internal/testing/sim`, a cell at a third of the speed refused a light load 10 s after an overload.
Its leaders' measure of their speed forgot all in half a second, and then leaned towards the nominal speed. So they took on steps for a far quicker machine.

**Fix.** The speed of the moment now leans towards that of the last five seconds, as part of [one signal and one controller](../2027-01-10-one-throttle.md). That change alone took the test from 31 refusals afterwards and timers 6.1 s late
to none and 2.8 s. It has no cost that we know of. The followers that were 36 to 40 s behind on 96 real machines have not been measured again.
