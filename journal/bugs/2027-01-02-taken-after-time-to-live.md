# A loop takes messages at waits that opened after their time to live

**How it showed.** A loop with a pause of 0.6 s took 8 of 10 messages of 1 s at waits that opened up to 4.4 s too late.

**Cause.** The messages in line for an instance that keeps coming back are [extended](../2027-01-01-message-extensions.md), so that none is lost.

**Still open.** The contract names this conflict, and lets safety win. Take a loop with a job between its waits, and a message that is published while the job runs. Nobody knows then whether the job will end within the time to live. If the message is acknowledged and the job takes longer, it is either lost although its taker keeps coming back, or taken late. If it is held or refused until the instance is back, a worker that publishes before it completes that job waits for ever, although such a model runs in Camunda. So it is taken late.

**Test.** `TestALoopTakesNoMessageAtAWaitThatOpenedAfterItsTimeToLive` in `internal/shard/known_issues_test.go` is expected to fail.

**Review.** An independent review checked this argument against the extensions and the pacing of loops, and found no way round it. Both reproductions still show messages that are taken late.
