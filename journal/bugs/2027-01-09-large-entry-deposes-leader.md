# On a narrow link, a large entry deposes the leader that sends it

**Found by** [a lead of the check of the limits](../2027-01-09-review-of-the-limits.md). It is still open, and 41c8fb7b has it too.

**How it shows.** Three real nodes had what each sends limited by `tc`. A deployment of 3.8 MB was repeated until it was acknowledged, for up to 30 s.

| Mbit/s | 41c8fb7b | With the first [fix for copies](2027-01-02-copies-fill-link.md) |
|---|---|---|
| 20 | only 504, twice, with 120 and 132 MB sent | the same, with 136 MB |
| 100 | 3 to 15 s, in six tries | 2 to 18 s in five, and only 504 in one |
| 200 | not run | about 1 s, in six |

**Cause.** Heartbeats wait behind the entry on the same connection. Both followers lose patience after 0.4 s and elect one of themselves, which discards the entry. The repeat does the same to the new leader.
That was read in the code, and the simulation shows the elections.

**Attempt.** Resending fewer bytes did not help, as the table shows. Small frames could pass a large one, or the arrival of part of a frame could count as hearing its sender. Neither has been tried.

**Test.** `TestALargeDeploymentCrossesNarrowLinks` in `internal/testing/sim` is expected to fail. It also asserts that nothing is lost, and that the deployment succeeds on a wide link.
