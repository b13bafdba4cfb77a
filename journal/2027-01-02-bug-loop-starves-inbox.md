# An endless loop kept an acknowledged message from its wait

**How it showed.** A message was sent to an instance just before it entered a subprocess, which spun until that message would arrive on its boundary. The message stayed in the inbox for ever, and later ones of its name queued behind it.

**Cause.** The inbox is drained when a task or a catch event is entered, or else when all paths have run. A loop that waits for nothing does neither.

**Fix.** At a turn of a loop, each step takes one message from the inbox whose wait has been open for 30 s, if 50,000 events have been journalled since both were there (`internal/process/message.go`).

**Test.** `TestAnEndlessLoopDoesNotKeepAMessageInTheInbox` in `internal/process/interruption_test.go` fails without the fix.

**Cost.** A loop that would have ended later [sees the message's variables](2027-01-02-bug-long-path-sees-later-variables.md) or [is interrupted](2027-01-02-bug-interruption-cuts-off-paths.md), as by any other message.
A step of a looping instance with messages in its inbox looks through its waits once.

**Review.** Nobody else has yet attacked the fix.
