# The feed told a consumer of a loss that had not touched it

**How it showed.** In seed 325 of `TestSeeds`, an operator let a shard go on although it had lost nothing. The feed later refused a cursor that it had handed out after that, as one that had passed lost events.

**Cause.** A page is read in steps, and its cursor noted how many losses the shard had logged at the first. If the shard logged another before the last step, the page went on into later commits, with a cursor that seemed to date from before that loss.

**Fix.** The cursor gets that number when the page is answered (`internal/view/feed.go`).

**Test.** `TestALossThatIsLoggedDuringAReadDoesNotSpoilItsCursor` in `internal/view` fails without the fix, and the seed passes with it.

**Cost.** None.

**Review.** The test fails without the fix. By reading, it hides no loss. Whether a cursor has passed lost commits is decided by the cursor that the client sent, both at the first step and at the answer, and the count is raised only if it has not, or if the page says `lost`.
A loss that is logged during a read keeps every commit that the shard has at that moment, and so all that the page holds. The cursor for the other half of a split keeps its old count. No flaw was found.
