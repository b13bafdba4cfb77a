# A request to a node that was starting took over 8 s

**Found by** `verify` with seed 96001 on a busy machine; see [the run](../runs/2027-01-08-promise-check.md#findings-without-a-test).

**Cause.** A node binds its ports before it opens its cache of the catalog, and serves them afterwards. The time for which a request lay in its socket did not count towards its 7 s.

**Fix.** A request that is read in the first 2 s of serving counts as having waited for as long as the ports were unserved, up to 5 s (`node/opening.go`).

**The rest.** That explains 0.23 s of the 0.3 s by which those requests passed the check's limit of 8 s. In the simulation, a node that had just started on an older disk gave up six kinds of write within 7.05 s,
whether they had been held for 0, 1 or 5 s, and whether it was cut off or its peers' disks stood still. So the engine adds nothing, and the other second was probably lost to the busy machine. That run was not repeated, but on a starved core a node that had long been running took 8.0 s too.

**Test.** `TestTheEngineLearnsHowLongARequestMayHaveLainInItsSocket` in `internal/node`.

**Cost.** After a slow start, a request in those 2 s is tried for less time, even if it has only just come.
