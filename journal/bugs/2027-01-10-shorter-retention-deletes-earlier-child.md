# A shorter retention deleted children that had ended earlier

**Found by** an independent check of `7db3989f`.

**How it showed.** Children that ended under 168 hours went with their parents 3 s after those ended.

**Cause.** The parent's expiry compared the child's end with the present retention.

**Fix.** It goes by the longest retention that has held since that end, as in [shorter-window-doubles-earlier-start](2027-01-10-shorter-window-doubles-earlier-start.md).

**Cost.** Nothing more.

**Test.** `TestAShorterRetentionKeepsAChildThatEndedEarlier` in `internal/shard`.
