# On a narrow link, a large entry deposes the leader that sends it

**Found by** [a lead of the check of the limits](../2027-01-09-review-of-the-limits.md). 41c8fb7b has it too.

**How it showed.** Three real nodes had what each sends limited by `tc`. A deployment of 3.8 MB was repeated until it was acknowledged, for up to 30 s.

| Mbit/s | 41c8fb7b | With the first [fix for copies](2027-01-02-copies-fill-link.md) |
|---|---|---|
| 20 | only 504, twice, with 120 and 132 MB sent | the same, with 136 MB |
| 100 | 3 to 15 s, in six tries | 2 to 18 s in five, and only 504 in one |
| 200 | not run | about 1 s, in six |

**Cause.** Heartbeats wait behind the entry on the same connection. Both followers lose patience after 0.4 s and elect one of themselves, which discards the entry. The repeat does the same to the new leader.
That was read in the code, and the simulation shows the elections.

**Fix.** Resending fewer bytes did not help, as the table shows. A message of over 640 KiB now goes in pieces, of which only about 50 ms are under way (`transport/mesh/stream.go`). Heartbeats, replies and what is for other groups pass it.
Its own group's later entries or calls stay behind it, because they would be refused out of order. A leader does not count that delay as its own slowness, and the router gives a large write 0.7 s more for each MB.

On three real nodes whose links shared 40 Mbit/s, `954f2048` answered only 504 for 20 s, three times, with 30 to 41 changes of leader each. With the fix, eight of nine deployments took 1.9 to 4.4 s, and no leader changed.
One got 504 first, 3 s after another. Each crossed the links five or six times, so gossip probably still sends copies of its own.

**Cost.** A large message is copied twice more, and takes a few round trips on a quick link. If the reply to a large write is lost, its repeat comes that much later. The mesh has three new kinds of message, within cluster version 3.
A link that cannot carry a write three times within the 7 s of a request still leaves it unknown.

**Test.** `TestALargeDeploymentCrossesNarrowLinks` in `internal/testing/sim` fails without the fix. `internal/transport/mesh/stream_test.go` has lost and repeated pieces, cuts and restarts.
