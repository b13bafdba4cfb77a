# A queued result passes the signal that an earlier one throws

**Found by.** The independent check of the core at 4b37015e. 41c8fb7b has it too.

**How it showed.** A suspended instance queued two results. The first led to a throw of the signal that interrupts the second one's task. The second was taken before that signal arrived. Likewise, a wait that the second one opens gets the signal.

**Cause.** Only the hold of a reply puts a thrown signal before the next input. A queued input has had its reply.

**Fix.** A signal that a resumed family throws for an earlier input carries the place of that input, and the family takes it there (`signals/own.go`). If a member waits for the name, the backlog waits for the receipt of the throw, which brings a copy of the signal.
It does not wait for the hold, because two resumed instances that signal each other would then each wait for the other's queue.

What another family does about such a signal, or a spread child about its call, is a new input. It is sent after the queued inputs were acknowledged, and so comes after them.

**Test.** `TestAQueuedResultDoesNotPassTheSignalThatAnEarlierOneThrows` and `TestAResumedFamilyTakesItsOwnSignalAtThePlaceOfItsCause` in `internal/shard/overtaken_test.go`.

**Cost.** One round trip for each such signal, and the rest of the backlog [waits while the shard of the name is down](2027-01-09-backlog-waits-for-own-signal.md). A timer passes after a second. As with a hold, the order is kept for 64 throws of one input. Listeners are looked for among the 64 members nearest to the thrower.
