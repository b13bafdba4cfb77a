# After a wide termination, the expression `=true` took "too long"

**How it showed.** A timer interrupted 10,000 items, and the output mapping of its boundary event got the incident "the element's expressions together take too long".

**Cause.** The limit on one element's expressions was tested against the work of the whole step, which included the termination.

**Fix.** Only the work of that element's expressions counts. A step that cannot pause between its elements, as when it begins thousands of canceling listeners, has a second limit of ten times as much for all its expressions.

**Test.** `TestAWideTerminationLeavesRoomForTheNextExpression` in `internal/process/limits_test.go` fails without the fix. In the original reproduction the instance goes on to its next job.

**Cost.** Such a step may now spend about 100 ms on expressions, where it could spend 10 ms.

**Review.** An independent review read the fix and ran the reproduction again, which held.
A third interrupted 10,000 user tasks in a suspended instance, at an event with a mapping and a listener. There was no incident.
