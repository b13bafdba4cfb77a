# created-ad-hoc-lacks-variables

- **Found by** the independent check of modifications at 4b37015e, as a lead.
- **How it showed.** An ad-hoc subprocess that a modification created around an element had no `adHocSubProcessElements`, and no empty output collection.
- **Cause.** Those were written only on entering, and such a scope is not entered.
- **Fix.** They are written when it is created, before the variables of the instruction.
- **Test.** `TestAnAdHocSubProcessThatAModificationCreatesHasItsVariables`.
- **Cost and limits.** One more event.
