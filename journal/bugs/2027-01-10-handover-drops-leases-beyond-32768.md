# A leader that stops passes on only 32,768 leases

**Found by** an independent check.

**How it showed.** After a SIGTERM, 7,232 of 40,000 held jobs went to a second worker.

**Cause.** The leases went in one message of at most 32,768 leases and 2 MiB of names, which was sent once and awaited for 0.5 s.

**Fix.** The new leader asks for them a stretch at a time, and repeats its questions. A node that stops waits while it is being asked. See [the succession of leases](../2027-01-10-lease-succession.md).

**Cost.** A planned stop takes longer by the time of the transfer, which is one round trip for each 512 KiB.

**Test.** `TestALeaderPassesOnAsManyLeasesAsItMayHold` in `leasing`, and `TestAHandoverPassesOnMoreLeasesThanFitAMessage` in the simulation.
