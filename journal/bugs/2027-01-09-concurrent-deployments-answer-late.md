# Many large deployments at once were answered after up to 30 s

**Found by** the independent check of the promises at 7f921593. `41c8fb7b` has it too.

**How it showed.** On three one-core nodes, 60 callers deployed models of 650 KB again and again. Answers took up to 10.4 s, although a node gives up after 7 s. With 200 callers, some had none after 30 s.

**Cause.** A deployment is parsed on its caller's goroutine, and nothing bounded how many were.

**Fix.** A node has at most 4 MiB of deployments under way, and refuses further ones before it parses them. Small ones have as much room again, so large ones cannot keep them out (`internal/frontend/admission.go`).
With a bound of 8 MiB, one answer still took 7.8 s.

**Test.** `TestLargeDeploymentsUnderWayAreBoundedAndLeaveRoomForSmallOnes` fails without the fix. The original cases then had their slowest answers after 2.2 and 3.4 s, but see [waiting-deployments-refuse-others](2027-01-09-waiting-deployments-refuse-others.md). Another process's writes still take up to 1.4 s beside them.

**Cost.** A program that sends over 4 MiB of deployments to one node at once has to repeat some.
