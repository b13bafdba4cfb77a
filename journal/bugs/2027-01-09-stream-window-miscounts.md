# A job stream misjudged its worker if slow jobs came in a pattern

**Found by** an independent check of the promises. It shows at 41c8fb7b.

**How it showed.** With every 32nd job slow, a stream paused at 16 unfinished jobs. With other patterns it never paused.

**Cause.** The window sampled exactly every 32nd job.

**Fix.** The sampled place among each 32 moves by the golden ratio.

**Test.** `TestAWindowsSamplesFollowNoPatternOfJobs` in `internal/gateway/zeebe`.

**Cost.** None.
