# Messages from the inbox mixed their variables at a fork

**How it showed.** A suspended instance waited for the message c, after which it forked to waits for a and b. It was sent c, a and b, and was resumed. The path of a saw the variables of b, which it did not without the suspension.
The same happened in an instance that a loop had paused. No fault was needed.

**Cause.** The messages a and b had no wait yet, so they went to the inbox and not to the [backlog](2027-01-02-bug-event-variables-mixed.md). An element took a message from the inbox as soon as it was entered, and wrote its variables, whatever other paths had yet to run.
For the same reason the path of c could see the variables of a, and the messages went on in the order of the fork's flows and not in that of their arrival.

**Still open.** A fix was written. A message stays in the inbox until the paths have come to rest and the results that arrived before it have had their turn. Its wait must not stay open beyond the step, because a timer could then end it first.
So a step that has to pause takes the messages that it has left, and puts them into the backlog at the place that they have by their arrival. That mended the first case, and the tests of the interpreter and of the shard passed.
It was not adopted, because the simulation had not been run on it to the end. Its first version had also let a message pass an earlier one that interrupts a scope, which none of those tests noticed.

**Test.** `TestMessagesFromTheInboxKeepTheirVariablesAtAFork` in `internal/process/inbox_test.go` is expected to fail.

**Cost.** None.

**Review.** None yet.
