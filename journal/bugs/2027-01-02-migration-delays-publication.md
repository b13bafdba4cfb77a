# After a migration, a publication was answered 2 s late

**How it showed.** In a random run, the barrier of a publication ended, but no commit announced that. The leader holds such a reply for 2 s, and the node that has the request then asks again and is answered. Nothing was lost.

**Cause.** When an instance moves to another process, the acknowledgements that waited for its old wait go on to wait for the new one. That included a message which the new process had already skipped as expired,
and which the new wait could not take. A consumer announces only the messages after its cursor, so it never announced this one.
In a second case, the only wait that was left had overtaken the message. Its consumer then ended the barrier as if the process had taken the message.

**Fix.** The new consumer holds no acknowledgement of a message that it has passed and will not go back to for that wait (`handOver`). A consumer that has nothing to offer announces the messages that are left (`advance`).

**Test.** In `internal/shard/message_repairs_test.go`, `TestAMigrationHoldsNoPublicationThatItsNewProcessHasSkipped` and `TestAPublicationIsAnsweredWhenNoWaitThatIsLeftMayTakeIt` each fail without their part of the fix.

**Cost.** The second case costs a bounded scan of the buffer.

**Review.** A reviewer who did not write the fix saw both tests fail without it, and found no fault by reading or in short random runs with repeated envelopes, migrations and splits.
The added announcement cannot answer a publication early, because the leader checks the barrier again before it replies. `handOver` leaves out only the messages before the position from which the new wait's search begins.
