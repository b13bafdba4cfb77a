# An ended task's variables could not be read

**Found by** comparing a46fcb10 with Camunda's OpenAPI document, which has no 409 for these searches.

**Cause.** The search looked only at active scopes.

**Fix.** It replays the journal to the task's end. The outer scopes' present values would be cheaper, but somebody who may see only that task would then see all that the instance learns later.

**Test.** `TestTheVariablesOfAnEndedTaskAreThoseAtItsEnd`.
