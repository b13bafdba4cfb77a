# A message that went to the inbox beside an endless loop was never acknowledged

**How it showed.** One path of an instance was an endless loop that could reach no wait. The other waited for a message, after which it would wait for a second one.
The second was sent first, to the instance's key. It was journalled and kept, but it and all its repeats got 504, for the 120 s that the check tried. No fault was needed, and nothing was lost.

**Cause.** A request [waits for the instance's own work](../2027-01-02-acknowledgements.md) if that may open a wait. A paused instance may have left a message in its inbox that an open wait is about to take.
`Instance.HeadsFor` assumed so whenever the inbox was not empty, whatever the names. An endless loop keeps its instance paused, so the barrier stood until some other request emptied the inbox.

**Fix.** The inbox counts only if a wait is open for the name of one of its messages. This acknowledges nothing early. Any other message stays where it is until a wait opens,
and the work that opens a wait holds the barrier by itself, as it does when the inbox is empty.

The search is bounded. An inbox with more than 16 different names counts as before, which is part of [endless-work-holds-reply](2027-01-02-endless-work-holds-reply.md).

**Test.** `TestAMessageThatNoWaitCanTakeIsAcknowledgedBesideAnEndlessLoop` in `internal/shard/barrier_inbox_test.go` fails without the fix.
`TestARequestBesideAnEndlessLoopWaitsForTheMessageThatItFreesFromTheInbox` fails if the inbox never counts.

**Cost.** Each step of a paused instance looks up the waits for at most 16 names, if its inbox has messages. No format changes.

**Review.** An independent review saw the first test fail without the fix, and looked for an early acknowledgement by reading. The old rule too counted only the goals of open waits, and a wait whose name is not in the inbox takes nothing from it.
`FuzzNoRequestIsAcknowledgedBeforeItsWaitIsOpen` held for 2,000 new seeds. No new case with an endless loop was scripted.
A third saw the second test fail when the inbox never counts.
