# A repeat acts again after a deployment has changed its message id

**Found by** mending new-call-taken-for-repeat.

**How it showed.** A call is repeated after a deployment has changed `messageIdExpression`, and starts a second instance. A renamed message does the same if several processes or groups share it, or if it has a derived id, and both its content and its key or condition differ.

**Cause.** The cluster has stored only the old id and the variables, which another input may have too.

**Fix.** ea5388cd took such an input for a repeat, and [lost new calls](2027-01-09-new-call-taken-for-repeat.md). A fix would have to store a digest of the whole input with each write.

**Test.** `TestARepeatIsRecognisedAfterItsMessageIDHasChanged`, which is expected to fail.

**Cost.** None.
