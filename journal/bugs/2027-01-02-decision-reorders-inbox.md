# A decision changed the order of messages of different names in the inbox

**How it showed.** A reply, a scan and a second reply waited in an instance's inbox. With a plain task on the replies' path, their paths ran in that order. With a decision there, the second reply's path ran before the scan's.
Every sequence of up to five messages of four names was then tried on one model, with decisions and with plain tasks. Of 1,364 sequences, 166 differ only in the order of the paths. In 14 more, an outer scope is interrupted before an inner one has taken an earlier message, which stays in the inbox.

**Cause.** The inbox is drained while a path waits for the catalog. A message whose wait was open then joined the end of the backlog. If the path went on to a wait, that took its message at once although it was a later one, or joined the backlog behind a later one.

**Fix.** A message from the inbox joins the backlog at [the place that it has by its arrival](2027-01-02-inbox-variables-at-fork.md), also if it interrupts, and never passes a result that came before it.
It joins the end only if the backlog holds 4 MiB, if an endless loop has made it overdue, or if it follows such a message.

Another rule was tried first, and undone: no message left the inbox while another path waited for the catalog. A message then stayed in the inbox beside its open wait, and a timer on that wait won against it.

**Test.** `TestADecisionDoesNotChangeTheOrderOfMessagesInTheInbox` in `internal/process/interruption_test.go` fails without the fix. So does `TestADecisionChangesNoOutcomeOfAnySequenceInTheInbox` in `internal/process/inbox_test.go`,
which tries all 1,364 sequences. `TestAMessageInTheInboxBeatsItsTimerWhileAnotherPathWaitsForADecision` has the case that the first rule broke.
In 24,000 random models, decisions in the place of plain tasks changed the outcome of 3,469 before the fix and of 1,200 after it, one of them new. Those were not all examined: a decision lets parallel paths go ahead of its own, which a plain task does not.

**Cost.** Inserting a message moves the later entries of the backlog.

**Review.** An independent review gave 15,000 random models with decisions the same inputs twice: once with each decision answered before the next input, and once with all answered at the end. Parallel paths then pass a decision in both runs.
The outcomes of 1,630 differed before the fix and of 77 after it, none of them new. Of those 77, 39 differ only in the order of their paths. They were not examined further.
Against plain tasks, two of 24,000 had become different. In one, the run with plain tasks was at fault, by [the case that is still open at a fork](2027-01-02-inbox-variables-at-fork.md). In the other, an interruption that had lapsed stayed at the front of the backlog, and
the messages behind it were all taken before the first could meet a condition. Lapsed results are now dropped first (`TestAnInterruptionThatHasLapsedPostponesNoMessageFromTheInbox`).
Another independent review found `TestADecisionDoesNotChangeTheOrderOfMessagesInTheInbox` stricter than before: it has the same case, and its expected failure must now pass.
