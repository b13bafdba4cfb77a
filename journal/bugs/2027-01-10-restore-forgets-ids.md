# A restored cluster forgot request ids before clients could resend

**How it showed.** Of 30 starts that a backup had, all 30 were doubled when they were resent after a restore three days later.

**Cause and fix.** See [what the manual admitted](../2027-01-10-admitted-by-default.md#request-ids-over-an-outage).

**Test.** `TestRequestIDsOutlastAnOutage` in `internal/shard`.
