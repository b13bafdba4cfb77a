# A busy instance acknowledged a request before its wait was open

**How it showed.** Requests came in bursts to one instance, and each led through decisions, calls and kept messages to a wait. Of 1,000 random models, 32 acknowledged a request whose wait was not yet known to its mailbox.
A message with no time to live, sent next, would have been lost. With paths that end in a thrown signal, a few more did.

**Cause.** There were two. A round of the barrier [ends when the instance has caught up to a version](2027-01-02-endless-work-holds-reply.md). But a path that takes a message from the inbox while a decision is pending joins the backlog again, behind that version.
And throws are [followed for 64 pauses](2027-01-02-thrown-signal-chain.md), a count that was meant for one loop. It also counted the short paths of many events, and deliveries that ran nothing.

**Fix.** A message that goes from the inbox to the backlog moves the round's version on. The count begins again whenever the instance has caught up with a result, and only a new pause adds to it.

**Test.** `FuzzNoRequestIsAcknowledgedBeforeItsWaitIsOpen` in `internal/shard/barrier_rounds_test.go` fails without either change, and `TestASignalForManyWaitsOfOneInstanceWaitsForTheirThrows` without the second. The fuzz test holds for 1,500 seeds.

**Cost.** Such requests are acknowledged later.

**Review.** An independent review read the fix and ran 2,000 new seeds of the fuzz test, which held.
