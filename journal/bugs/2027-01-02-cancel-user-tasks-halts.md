# Cancelling an instance with many user tasks halted its shard

**How it showed.** A model had one task header of 60 KB, and an instance had 10,000 open user tasks. Its cancellation halted all three replicas with `one log entry has written 536922020 bytes`.

**Cause.** Each ended task was stored with its model's name and headers, and one termination ends all its tasks in one step.

**Fix.** The row holds only what the journal holds, and the key of the definition in which the task ended. A read adds the name and the headers from that model.

**Test.** `TestEndedTasksDoNotCopyTheirModelsHeaders` in `internal/shard/meter_test.go` fails without the fix, because the entry stores 120 MB. In the original reproduction the cancellation is acknowledged and no shard halts.

**Cost.** The row of an ended task has another format.

**Review.** An independent review ran the reproduction again, and ran the test of an entry's bounds, which draws such tasks, for 110 seeds. It held.
