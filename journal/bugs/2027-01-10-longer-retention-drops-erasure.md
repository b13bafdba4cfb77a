# A longer retention did not keep earlier erasures in the feed

**Found by** an independent check of `7db3989f`.

**How it showed.** The retention was raised from a minute to an hour, 15 s after 20 erasures. A reader that was away for 85 s got 409, and never heard of them.

**Cause.** The trim had been scheduled by the old value, and deleted each tombstone that it met.

**Fix.** That of [shorter-retention-drops-earlier-erasure](2027-01-10-shorter-retention-drops-earlier-erasure.md) covers it, since a trim now asks whether a tombstone is still owed.

**Cost.** Nothing more.

**Test.** `TestALongerRetentionKeepsEarlierErasuresInTheFeed` in `internal/view`.
