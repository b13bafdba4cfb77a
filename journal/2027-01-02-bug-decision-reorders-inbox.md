# A decision changes the order of messages of different names in the inbox

**How it showed.** A reply, a scan and a second reply waited in an instance's inbox. With a plain task on the replies' path, their paths ran in that order. With a decision there, the second reply's path ran before the scan's.
Every sequence of up to five messages of four names was then tried on one model, with decisions and with plain tasks. Of 1,364 sequences, 166 differ only in the order of the paths. In 14 more, an outer scope is interrupted before an inner one has taken an earlier message, which stays in the inbox.

**Cause.** The inbox is drained while a path waits for the catalog. A message whose wait is open then joins the backlog. If the path goes on to a wait, that takes its message at once although it is a later one, or joins the backlog behind a later one.

**Still open.** One rule was tried, and undone: no message leaves the inbox while another path waits for the catalog. All 1,364 sequences then agreed. But a message stayed in the inbox beside its open wait, and a timer on that wait won against it.
Any other input could do the same. A fix needs a way to reserve a wait for a message without fixing that message's turn.

**Test.** `TestADecisionDoesNotChangeTheOrderOfMessagesInTheInbox` in `internal/process/interruption_test.go` is expected to fail. `TestAMessageInTheInboxBeatsItsTimerWhileAnotherPathWaitsForADecision` has the case that the rule broke.

**Cost.** None.
