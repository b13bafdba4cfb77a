# A snapshot waited behind a batch that a few cheap entries had made too long

**How it showed.** One more entry at the start of each term shifted the timing of `TestANodeThatWasAwayDuringALongFloodIsSoonReadyUnderNewLeaders`. A node that came back was ready after 13 s, where 10 s are promised.

**Cause.** A follower that catches up hands its apply loop half a second's work at its pace so far. It took that pace from its first few entries, which were cheap, and handed over 24 that took 0.5 s each. The snapshot that won the race waited behind those.

**Fix.** Beyond ten entries, it hands over no more than it has measured, so a batch at most doubles.

**What failed.** We first ended the batch once a snapshot was waiting. The simulation runs a batch in one step and could not show any gain, so we dropped that. Doubling from the very first entry shifted every short catch-up, and two other scripts then failed on their own assumptions: `TestGivenUpNodesThatAreCutOffAddNoPoints` compares the times of two catalogs that are cut off from each other, and `TestANodeWithAChangeThatTheCatalogHasReplacedStops` takes no 503 just after an election. Ten is what the second batch had before.

**Test.** That one, unchanged.
