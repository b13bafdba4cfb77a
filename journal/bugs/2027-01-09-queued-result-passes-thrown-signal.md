# A queued result passes the signal that an earlier one throws

**Found by.** The independent check of the core at 4b37015e. 41c8fb7b has it too.

**How it showed.** A suspended instance queued two results. The first led to a throw of the signal that interrupts the second one's task. The second was taken before that signal arrived. Likewise, a wait that the second one opens gets the signal.

**Cause.** Only the hold of a reply puts a thrown signal, or a spread call, before the next input. A queued input has had its reply.

**Still open.** No fix has been built. The backlog would have to wait for that hold, and the signal would have to count from its cause at every subscriber. Today nothing but a reply waits for a hold,
which is why holds cannot deadlock: two resumed instances that signal each other would each wait for the other's queue. The instance would also stop with any shard that has a subscriber.

**Test.** `TestAQueuedResultDoesNotPassTheSignalThatAnEarlierOneThrows` in `internal/shard/overtaken_test.go` is expected to fail.
