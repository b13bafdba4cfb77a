# A start was acknowledged before all the signal waits that it led to were open

**How it showed.** A start opened a non-interrupting wait for three buffered messages that each lead to a signal wait. It was acknowledged when one of the three was open.

**Cause.** The answer to the first offer replaced the wait's opening in the outbox, and had no barrier.

**Fix.** That answer blocks the barrier too, unless the offer said that no acknowledged message is left. The mailbox confirms no update of an open wait while it may owe one.

**Test.** `TestAStartWaitsForTheSignalWaitsOfAllItsBufferedMessages` in `internal/shard` fails without the fix. The original test now passes.

**Cost.** A request that opens a wait in front of a deep buffer is answered only when that buffer has been taken.

**Review.** An independent review reran the reproduction, and put buffered messages behind thrown signals and under a steady load. It held.
