# A timer beat an acknowledged message, and the journal did not say so

**How it showed.** A timer's path led to a terminate end event, and paused on the way. A request to the instance ran the rest. That closed a wait which had had no answer from its key's shard, without `MESSAGE_MAY_HAVE_BEEN_MISSED`.

**Cause.** Any step goes on with the work that earlier ones have left, but only the steps that a timer can set off looked for such waits. Late timers now pause their instances, which made this likely.

**Fix.** A step in an instance that was behind looks at the waits that it closes after its own input.

**Test.** `TestATimerIsADeadlineAlthoughARequestRunsTheRestOfItsPath` in `internal/shard/message_deadline_test.go` fails without the fix.

**Cost.** The note can also appear when the earlier work was a request's, as it could already in a step that ends a pause.

**Review.** An independent review had sent messages, job results, suspensions and further timers run the rest of the path, with and without restarts and a conditional event. The note appeared in all 32 cases.
