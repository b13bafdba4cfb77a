# A decision or a form on a message's path saw the variables of a later message

**How it showed.** Three messages in a row reached a non-interrupting boundary event that led to a business rule task. All three decisions saw the last message's
variables, with no pause and no fault. So did the assignment of a user task with a form.

**Cause.** A decision and a form take a second step, because the catalog names their version. The instance did not count as behind in between, so the next result was written at once.

**Fix.** While such a wait is open, results join the backlog, also those from the inbox, and the backlog does not go on. The answer of the catalog goes before it.
An endless loop of decisions holds a result up for 32 of them at most.

**Test.** `TestADecisionAndAFormSeeTheVariablesOfTheirOwnPath` in `internal/process/backlog_test.go`. Its three cases fail without the fix.

**Cost.** A result that arrives during such a wait is journalled twice, and its path waits for the decision or the form, which is normally one commit. Its acknowledgement
may wait for that too, and a migration is refused meanwhile.

**Review.** An independent review read the fix, and left a decision unanswered. That also held up the timers on the other paths of its instance, which is [a bug of its own](2027-01-02-timer-waits-for-decision.md).
