# An endless loop kept an acknowledged message from its wait

**How it showed.** A message was sent to an instance just before it entered a subprocess, which spun until that message would arrive on its boundary. The message stayed in the inbox for ever, and later ones of its name queued behind it.

**Cause.** The inbox is drained when a task or a catch event is entered, or else when all paths have run. A loop that waits for nothing does neither.

**Fix.** At a turn of a loop, each step takes one message from the inbox whose wait has been open for 30 s, if 50,000 events have been journalled since both were there (`internal/process/message.go`).
If anything besides that loop may be running, or a result is postponed, the message joins the backlog. That leaves 32 steps to the path of the message before it.

**Test.** `TestAnEndlessLoopDoesNotKeepAMessageInTheInbox` in `internal/process/interruption_test.go` fails without the fix, and `TestAnOverdueMessageLeavesThePathOfTheOneBeforeItItsVariables` without the backlog.

**Cost.** A loop that would have ended later [sees the message's variables](2027-01-02-long-path-sees-later-variables.md) or [is interrupted](2027-01-02-interruption-cuts-off-paths.md), as by any other message.
So does the path of an earlier message that needs more than those 32 steps, which beside a condition that triggers itself are about 250 elements.
A step of a looping instance with messages in its inbox looks through its waits once.

**Review.** An independent review saw the test fail without the fix, and ran seven kinds of endless loop, with and without an interrupting message and a suspension. A copy that was restored before each step took the same steps, with the same work.
The fix had caused a new bug: it took a message in every step, so a path of eight elements could read the next message's variables. The second review added the backlog.
A third saw its test fail without it, and put loops, multi-instance activities and an interrupting message on the messages' paths, beside four kinds of endless loop and with a restore before each step.
A short loop on a message's path passed for the endless one, and read the next message's variables after one step. That is mended, and `TestAnOverdueMessageDoesNotTakeAShortLoopForTheEndlessOne` fails without the mend.
A fourth saw that test fail so, and put a loop, a sequential or a parallel multi-instance activity of 3, 40 or 300 turns on the messages' path, beside seven kinds of endless loop.
In 60 of the 63 cases each message kept its variables. The others had 300 turns beside a condition that triggers itself, which is over the limit under "Cost".
By the code, a short loop still passes for the long one if that ends in just that step. A scope also [took a message that came after its interruption](2027-01-02-interrupted-scope-takes-later-message.md).
