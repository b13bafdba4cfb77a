# A scope took a message from the inbox that had come after its interruption

**How it showed.** A scan, an order to stop and a second scan waited in an instance's inbox for a subprocess to begin. If the first scan's path had a decision, or ran beside an endless loop, the subprocess took the second scan too. The wait after the interruption never got it.

**Cause.** A [postponed interruption](2027-01-02-interruption-cuts-off-paths.md) lets its scope take the messages that came before it. It counted from its postponement, and so every message that was already in the inbox passed for an earlier one.

**Fix.** An interrupting message counts from its own arrival (`cameAt` in `internal/process/interruption.go`).

**Test.** `TestAScopeTakesNoMessageFromTheInboxThatCameAfterItsInterruption` and `TestAScopeTakesNoMessageFromTheInboxThatCameAfterAPublishedInterruption` in `internal/process/interruption_test.go` fail without the fix.
Of 1,364 sequences of messages, 682 had another outcome with decisions than with plain tasks. After this fix 180 had, all of them among those 682, and for [another reason](2027-01-02-decision-reorders-inbox.md).

**Cost.** A look into the inbox for each postponed interruption, whenever a wait inside its scope is examined.

**Review.** An independent review saw both tests fail without the fix, and read the code for lapsed interruptions and for several of one name. That showed no harm.
