# Messages from the inbox mixed their variables at a fork

**How it showed.** A suspended instance waited for the message c, after which it forked to waits for a and b. It was sent c, a and b, and was resumed. The path of a saw the variables of b, which it did not without the suspension.
The same happened in an instance that a loop had paused. No fault was needed.

**Cause.** The messages a and b had no wait yet, so they went to the inbox and not to the [backlog](2027-01-02-bug-event-variables-mixed.md). An element took a message from the inbox as soon as it was entered, and wrote its variables, whatever other paths had yet to run.
For the same reason the path of c could see the variables of a, and the messages went on in the order of the fork's flows and not in that of their arrival.

**Still open.** A fix was built, and undone. It left a message in the inbox until the paths had come to rest and the earlier results had had their turn. A step that had to pause put such messages into the backlog, at the place that they had by their arrival.
That mended the first case, and 11 of the 20 random models, among 2,325, whose outcome a suspension changed. But two reviewers found that it made other cases worse.

- A timer could beat a message that was in the inbox when its wait opened, because a step could pause before it had taken that message. A mend closed this for older messages and for a costly script, but not for a message behind an interrupting one of its name.
- Of 1,364 sequences of messages, 24 instead of 14 had an outer interruption overtake an inner one.

A deadline that beats an acknowledged message breaks P2, and a model cannot guard against it. Against this bug it can, by mapping each message's variables at its catch. So the old bug is the lesser one.

**Test.** `TestMessagesFromTheInboxKeepTheirVariablesAtAFork` in `internal/process/inbox_test.go` is expected to fail. The two tests there whose names begin with `TestATimerDoesNotBeat` have the cases that the fix broke.

**Cost.** None.

**Review.** A second person compared the code with that from before the fix, and found the undoing complete. The two tests of what the fix broke pass.
