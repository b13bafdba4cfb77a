# A timer that ended an instance by a runtime instruction beat an acknowledged message

**How it showed.** In an outage, the timer won 15 times of 15 against a message that had been acknowledged seconds before, and the journal did not say that one may have been missed.

**Cause.** Deadlines were found in the model, and a runtime instruction belongs to the instance.

**Fix.** Publications now wait for every wait, whatever its deadline. When an instruction ends an instance in a step that a timer may have set off, each of its unanswered waits gets `MESSAGE_MAY_HAVE_BEEN_MISSED`.

**Test.** `TestATimerThatLeadsToARuntimeInstructionIsADeadline` in `internal/shard` fails without the fix. The original reproduction now holds.

**Cost.** None of its own.

**Review.** An independent review reran the reproduction and read the test, and tried nothing else.
