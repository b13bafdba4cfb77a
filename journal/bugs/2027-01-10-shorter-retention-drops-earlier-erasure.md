# A shorter retention dropped earlier erasures from the feed

**Found by** an independent check of `7db3989f`.

**How it showed.** A reader that was away for 85 s got 409, and never heard of 20 erasures that were made under 168 hours.

**Cause.** A trim goes through all earlier rows of the change log, and deleted each tombstone that it met.

**Fix.** A tombstone stays until the retention is over that has held since its erasure, as in [shorter-window-doubles-earlier-start](2027-01-10-shorter-window-doubles-earlier-start.md).

**Cost.** A tombstone that a trim has passed goes at one of the later sweeps, whose pauses double, so it can stay about twice as long. It has none of the instance's data.

**Test.** `TestAShorterRetentionKeepsEarlierErasuresInTheFeed` in `internal/view`.
