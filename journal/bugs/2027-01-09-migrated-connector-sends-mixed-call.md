# A migrated job made a call that no version describes

**Found by** the independent check of the edges at 41c8fb7b.

**How it showed.** A POST without its data, or with the process's variables `body` and `headers`.

**Cause.** The values were the old version's, and the list of inputs the new one's.

**Fix.** A job names the definition and the element that created it, and the inputs are read by those.

**Test.** `TestAMigratedJobMakesTheCallThatItsInputsWereFor`.

**Cost.** Two fields of a job, and a read of one event for each migrated job that is handed out.
