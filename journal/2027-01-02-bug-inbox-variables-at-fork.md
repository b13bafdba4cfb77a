# Messages from the inbox mixed their variables at a fork

**How it showed.** A suspended instance waited for the message c, after which it forked to waits for a and b. It was sent c, a and b, and was resumed. The path of a saw the variables of b, which it did not without the suspension.
The same happened in an instance that a loop had paused. No fault was needed.

**Cause.** The messages a and b had no wait yet, so they went to the inbox and not to the [backlog](2027-01-02-bug-event-variables-mixed.md). An element took a message from the inbox as soon as it was entered, and wrote its variables, whatever other paths had yet to run.
For the same reason the path of c could see the variables of a, and the messages went on in the order of the fork's flows and not in that of their arrival.

**Fix.** A message stays in the inbox until the paths have come to rest and the results that arrived before it have had their turn (`offerInbox` in `internal/process/message.go`). Then the oldest one is taken.
Its wait must not stay open beyond the step, because a timer or a job's result could then end it first. So a step that has to pause takes the messages that it has left, and puts them into the backlog at the place that they have by their arrival.
The backlog keeps them from starving, and replies wait for it as before. The rule is the same for messages that were in the inbox before any pause.

**Still open.** A message that interrupts a scope, or ends an element that has a conditional event, is still taken at once unless an earlier result is postponed. In a backlog of over 4 MiB a message goes to the end, so it keeps its variables but not its place. So does one [behind an interrupting message](2027-01-02-bug-decision-reorders-inbox.md).
A message can also [go to a wait that an earlier event will end](2027-01-02-bug-message-goes-to-ending-wait.md).

**Test.** `TestMessagesFromTheInboxKeepTheirVariablesAndOrderAtAFork` in `internal/process/inbox_test.go` has seven orders of arrival, with short and long paths and two kinds of pause. It fails without the fix, and so do the four other tests of that file that are not expected to fail.

**Cost.** Beside an endless loop, a message that is in the inbox when its wait opens goes on after 3 s, like any postponed result, where it went on at once. Beside other long work it waits for the end of that.
A path beside the wait no longer sees the message's variables before it comes to rest. A message that is left in the inbox is looked up twice.
No encoding has changed, but a journal in which a message went from the inbox to the backlog may replay in another order, so older ones are not supported.

**Review.** The author sent five messages to each of 2,325 random models, with and without a suspension. The outcomes differed in 20 models before the fix, and in 9 of the same after it.
A reviewer saw six tests fail without the fix, and sent all 1,364 sequences of up to five messages to one model with nested scopes and two interrupting messages. Without a decision, a suspension or a pause changed no outcome.
With decisions, 82 outcomes are wrong where 180 were, and no right one has become wrong. But ten have become worse: an inner interruption that used to happen out of order is now overtaken by the outer one, and its message stays in the inbox.
That is [the open case](2027-01-02-bug-decision-reorders-inbox.md), which 24 sequences now meet instead of 14. Forks, conditions, published messages and a full backlog were not attacked.
