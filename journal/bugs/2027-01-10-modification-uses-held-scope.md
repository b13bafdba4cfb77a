# A modification uses up a token that is held before a subprocess

**Found by** an [independent check](../runs/2027-01-10-check-of-suspension.md), on three real nodes. No release has `holdBefore`.

**How it showed.** A token was held before a subprocess, and an operator activated the last task inside that. The subprocess completed during the suspension, and its first job was never created.
Without `holdBefore`, the same requests left that job open.

**Cause.** A held token looked like an active scope, although it had run neither its input mappings nor its start event, and had no boundary events.

**Fix.** The modification gets 409, as for any other scope that has not been entered. An ancestor further out still gives a new scope.

**Test.** `TestAModificationDoesNotUseAHeldTokenAsItsScope`.
