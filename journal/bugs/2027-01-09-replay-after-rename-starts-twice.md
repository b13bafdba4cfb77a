# A reset offset started records again if their message had been renamed

**Found by** the independent check of the operator's tools at 4b37015e.

**How it showed.** After a restore and the documented reset, five of ten records got a second instance. 41c8fb7b does the same.

**Cause.** An id is scoped by the message's name, and a reset removes the note that says how records were planned.

**Fix.** A partition that is found without a note records where it ends. Each record before that is treated like [a repeated call](2027-01-09-webhook-repeat-after-deployment.md).

**Test.** A subtest of `TestKafkaStartsAcrossDeployments`.

**Cost.** One more log entry for each such record and each version whose message differs. A message that several processes or groups share is not looked for, because it says nothing of one process, so such records can still double.
