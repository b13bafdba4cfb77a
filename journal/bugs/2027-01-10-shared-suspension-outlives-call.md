# A child stays suspended for ever after its call has ended

**Found by** an [independent check](../runs/2027-01-10-check-of-suspension.md), on three real nodes. No release has it.

**How it showed.** A suspended parent called a child, which shared its suspension and opened a user task with a canceling listener. A boundary event or a cancellation then ended the call.
The parent was resumed or had ended, but the child stayed `SUSPENDED`, and the listener's job was never handed out. Without the suspension it was.

**Cause.** A resumption finds the children by the parent's open calls. A terminated child outlives its call while listeners run.

**Fix.** A child shares a suspension only for as long as its call lasts (`ResumeIfCallIsOver`). Its listener can thus run while the parent is suspended, as that of an older child does.
A list of former children would have held it longer, but a parent that has ended could not have passed that list on.

**Test.** `TestAChildDoesNotShareASuspensionBeyondItsCall`. The plain engine had the same fault, so the random trials agreed with the shards.
