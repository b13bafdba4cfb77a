# `millracetest` ignored a `JobError`

**Found by** the independent check of suspected losses at 41c8fb7b.

**How it showed.** It tried a job again for which a real worker raises an incident.

**Cause.** Its report lacked that case.

**Fix.** It sends the retries, back-off and variables of the error.

**Test.** `TestAJobErrorSetsTheRetries` in `millracetest`.

**Cost.** None.
