# A long backlog of messages delays a timer by more than 5 s

**How it showed.** An instance is resumed with thousands of acknowledged messages and an overdue deadline. The deadline fires once it has taken them all.

Since cluster version 4 a suspension leaves no backlog. One still builds up while a mailbox has not heard of a wait, as when the shard of its instance is down.

**Still open.** No design keeps both promises; see [the proof](../2027-01-09-only-silence-is-passed.md#the-conflict-with-the-5-s-of-a-timer).

**Test.** `TestADeadlineBehindALongBacklogIsOnTime` in `internal/shard/preemption_test.go` is expected to fail. It owes an instance 200 messages after an outage, with 100 ms for each envelope.
