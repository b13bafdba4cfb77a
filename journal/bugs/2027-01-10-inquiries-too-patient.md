# Requests timed out behind a leader whose links came and went

**Found by** `go test ./internal/testing/sim -run TestALeaderThatFlapsFastStillAnswers`, in five of six runs, once [inquiries](../2027-01-10-final-refusals.md) had replaced the resends. It was never released.

**How it showed.** A leader's links failed and healed about every 100 ms. A few requests a minute got 504 after 7 s, although the shard kept its majority.

**Causes.** After a finding that its reply was lost, a request waited before its next attempt, in case the reply had only been overtaken. By then the link was as likely down as up.
And an inquiry that was itself lost was repeated only after twice the route's slowest reply, which the flapping had raised to a second.

**Fix.** If the link is known to have lost a frame, the next attempt leaves with the finding. An inquiry without any finding is repeated after the least patience.

| Build | Requests that timed out |
|---|---|
| Before | 12 in 20 runs |
| The wait for an overtaken reply does not double (our first guess, not kept) | 4 in 20 |
| The next attempt leaves with the finding | 5 in 60 |
| That, and lost inquiries are repeated sooner | 0 in 60 |

**Price.** A node whose router is over 150 ms late is asked more often, by at most one message a tick for each route.
