# A healthy node kept sending its calls to a former leader behind a slow and lossy link

**How it showed.** Seed 13 of `TestSeedsWithSlowLinks` broke `failover-ridden-out` once a slow replica no longer [excused its whole shard](../2027-01-02-stricter-verify.md).
One node of three had 418 ms of delay each way. For 15 s, every deployment through another node got 504, although that node led the catalog itself.

**Cause.** Its route still named the slow node. The router gives an attempt up after 500 ms if the link has lost a frame since, or after 100 ms if the request is in doubt already, and a reordered frame counts as lost.
So each attempt was given up before its refusal could name the new leader, and none grew old enough for the route to be checked.

**Fix.** A lost frame ends an attempt only once a round trip to that node has passed. The route is checked after a second without any reply to the request, however many attempts that took.

**Test.** `TestAnAttemptOverASlowAndLossyLinkWaitsForItsAnswer` in `internal/transport/router/router_test.go` fails without the fix, and so does that seed.
`TestACallLeavesAFormerLeaderThoughEachAttemptIsGivenUpEarly` in `discovery_test.go` beside it covers the check of the route.

**Cost.** Over a link with a round trip of more than 50 ms, a call whose frame really was lost is repeated up to one round trip later.

**Review.** An independent review found that the first half of the fix relies on the shortest round trip of the direct link. If that is unknown, or far below the usual one, the route stuck as before.
The reviewer added the check of the route and its test. Another independent review read both halves, saw each test fail without its half, and found nothing in [random runs over lossy links](2027-01-02-flapping-link-discards-replies.md).
