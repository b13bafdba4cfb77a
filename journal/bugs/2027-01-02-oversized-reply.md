# A wide instance could be read only through its leader's node

**How it showed.** An instance with 22,000 leased jobs and long names got 200 on its leader's node, and 503 after 7 s on the others. The leader dropped 40 frames.

**Cause.** The answer was larger than a frame. The frame was dropped with all else in it, and the router asked again.

**Fix.** A leader refuses any read whose answer exceeds 14 MiB with 413, whichever node asks, and points to the searches, which come in pages. Leaving out some waits instead would have given a wrong answer to a client that does not expect that.

**Test.** `TestAnAnswerThatFitsNoFrameIsRefused` in `internal/shardhost/reply_size_test.go` fails without the fix. The original reproduction now holds.

**Cost.** Such an instance cannot be read whole through its leader's node either.

**Review.** The reproduction holds, but the 413 also ended a wait for such an instance at once, although its result would fit. The wait now goes on (`TestAWaitOutlastsTheTimeInWhichItsInstanceIsTooWideToRead`), as it did on a real cluster with 22,000 leased jobs.
