# One wide step could stop the change feed for good

**How it showed.** Found by reading the feed for other copies of a model's bytes. The cancellation of 15,000 user tasks with a long id is one step, whose events come to 13.6 MB. With a few thousand more they exceed the 14 MiB that an answer may have.

**Cause.** A page of the feed never divided a step, and each event names its element. No reader could get past that step.

**Fix.** A page ends inside a step once that has given 2 MiB, and the cursor says how many of the step's events have been given.

**Test.** `TestAStepThatIsTooLargeForAPageIsDivided` in `internal/view/feed_test.go` fails without the fix, with a page that has the whole step.

**Cost.** A cursor may have one more number, and a reader may get one step's events in several pages.

**Review.** An independent review cancelled 15,000 user tasks on real nodes, and read the feed with small and large limits, through any node, with a restart of all nodes inside the step. Every event came once and in order, and an erasure inside the step did not stop the reader.
