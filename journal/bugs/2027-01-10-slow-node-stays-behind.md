# A slow node that gets many requests can stay behind

**Found by** overloading three local nodes, of which one had a third of the speed and received half of all requests.

**Cause.** It held its clients' requests without regard to its speed, which starved its replicas. It then fell out of the write sets, and had to run commands.

**Fix, in part.** It [stays on write sets](../2027-01-10-kept-write-sets.md), and [turns clients away](../2027-01-10-a-slow-machine-under-overload.md#the-collapse-on-the-plain-build) while its own loop is late.
`TestAFollowerThatIsFarBehindGoesOnTakingWriteSets` in `internal/testing/sim` and `internal/flow/intake_test.go` test those.

**Still open.** Reading and refusing 8,000 starts a second takes a third or more of a node that has a sixth of a core. It was 21 s behind during such a load, and level 14 s after it. With a client that steers it stayed within 2 s.
No test shows that, because the simulation has no gateway.
