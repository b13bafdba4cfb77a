# A message was acknowledged before it was taken, so the sender's next one expired

**How it showed.** A sender started an instance and published two messages, each after the last acknowledgement. Over links of 20 ms, 27 of 400 second messages expired. Through a thrown signal, 46 of 200 did.

**Cause.** The start was acknowledged before the mailbox knew of its wait, so the mailbox saw no reason to hold the first message. No barrier followed a thrown signal.

**Fix.** Every opening of a message wait blocks its instance's barrier, and so does a signal that a request's step throws, until it is delivered and its receivers' own waits are open. Calls are followed towards message waits as they were towards signal waits. See [the rule for acknowledgements](../2027-01-02-acknowledgements.md), which also says where the barrier still ends.

**Test.** `TestASendersNextMessageFindsTheWaitThatItsLastOneLedTo` in `internal/shard` fails without the fix in all of its six models. The five original reproductions now hold.

**Cost.** See [the rule for acknowledgements](../2027-01-02-acknowledgements.md).

**Review.** An independent review reran the reproductions, and tried chains of signals, children and message starts. That found [thrown signals](2027-01-02-thrown-signal-chain.md) and [a freed key](2027-01-02-key-freed-late.md) that were not waited for. A steady load showed that [a busy instance held its replies](2027-01-02-busy-instance-barrier.md).
