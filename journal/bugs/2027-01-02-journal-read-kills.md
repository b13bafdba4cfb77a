# One read of a journal killed two nodes of three

**How it showed.** With a task header of 1 MB and 5,000 user tasks, one page of the journal took two nodes past 3 GB. Smaller pages of the journal and of the feed failed through every node but the leader.

**Cause.** Each event of a user task carried its model's name and headers, and the page's limit counted only variables and error messages.

**Fix.** Events leave out what the model fixes, in the feed too. A page of a journal counts the whole size of each event.

**Test.** `TestAPageOfAJournalIsBoundedByAllThatItsEventsHold` in `internal/shard/meter_test.go` fails without the fix, with a page of 100 MB. In the original reproduction every read succeeds through every node.

**Cost.** On the batching stream, the task in an event no longer has `name` and `custom_headers`. REST and the Go client never showed them there.

**Review.** An independent review ran the reproduction again, and ran the test of a read's bounds for 110 seeds. It held.
