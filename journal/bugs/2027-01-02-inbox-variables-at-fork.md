# Messages from the inbox mixed their variables at a fork

**Closed.** An instance now [takes one input at a time](../2027-01-08-one-input-at-a-time.md). The code and the tests that this entry names are gone, and their cases are in `internal/process/testdata/order`.

**How it showed.** A suspended instance waited for the message c, after which it forked to waits for a and b. It was sent c, a and b, and was resumed. The path of a saw the variables of b, which it did not without the suspension.
The same happened in an instance that a loop had paused. No fault was needed.

**Cause.** The messages a and b had no wait yet, so they went to the inbox and not to the [backlog](2027-01-02-event-variables-mixed.md). An element took a message from the inbox as soon as it was entered, and wrote its variables, whatever other paths had yet to run.
For the same reason the path of c could see the variables of a, and the messages went on in the order of the fork's flows and not in that of their arrival.

**Fix.** A message that goes to the inbox of an instance that is behind has yet to have its turn (`internal/process/turns.go`). A wait takes it as soon as it did before, so no deadline gains anything.
But while earlier work is left, the message joins the backlog at the place that it has by its arrival, and writes its variables only then. Instances that are never behind run as before.

An earlier fix was undone. It left every message in the inbox until the paths had come to rest, so a timer could beat a message that was there when its wait opened. It also let an outer interruption overtake an inner one more often.

**Still open.** Messages that came to an instance at rest have had their turn. If it then forks to their waits, they are all taken before their paths run, with or without a pause.
Postponing those too was tried, and undone. It mended this case, but a parallel path could then end the scope before the message's path had begun, in an instance that was never paused
(`TestAMessageThatCameBeforeAForkGoesOnBesideTheOtherPaths`).

**Test.** `TestMessagesFromTheInboxKeepTheirVariablesAtAFork` in `internal/process/inbox_test.go` fails without the fix. The tests there whose names begin with `TestATimerDoesNotBeat` have the cases that the earlier fix broke.
`TestALongInboxDoesNotFillTheInstanceWithPostponedPaths` and `TestMessagesFromTheInboxDoNotHoldUpATimerBesideALongPath` each fail without one of its limits. See also [the comparison of random models](2027-01-02-message-goes-to-ending-wait.md).
`TestMessagesThatCameBeforeAForkKeepTheirVariables` is expected to fail.

**Cost.** The journal has the new event `EXECUTION_CAUGHT_UP`, and the variables of such a message are journalled again in its turn. Its path begins later, as that of a message for an open wait does: beside an endless loop, after 3 s.
A timer that comes after it waits for it: beside long work for one more step for each such message, and behind a decision for as long as the catalog is down.

**Review.** An independent review found that the fix could change the order of two messages of one name (P2). A large message for which the backlog had no room joined its end, and a small one then took its place ahead of it.
Now all messages from the inbox follow one that has joined the end, until that has had its turn (`TestASmallMessageDoesNotPassALargeOneOfItsNameInAFullBacklog`).
A message that stood behind an interrupting one of its name could also lose a race at an event-based gateway to a later message. The later one now waits for its turn (`TestALaterMessageDoesNotWinARaceAgainstOneBehindAnInterruption`).

A timer can be later than before the fix, as the cost says. But it waits no longer than if the same message had met an open wait, and letting it pass would bring back the wrong variables or let it beat the message.
That is [a known issue](2027-01-02-timer-waits-for-decision.md). On three real nodes, 29 of 602 suspended instances had ended otherwise than their twins. With the fix 1 of 646 did: its subprocess began only after the date of a non-interrupting timer, which then fired. After the mends, none of 622 did.
Another independent review found `TestMessagesFromTheInboxKeepTheirVariablesAtAFork` stricter than before. Its old case must now pass, in both orders and in each kind of pause.
