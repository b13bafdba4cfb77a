# The repeat of a half-stored call was dropped after a rollback

**Found by** the independent check of clients' records at 954f2048. The recognition of repeats across deployments had caused it.

**How it showed.** A call stored the latest version's message, and got 504 before an older version's. A third version went back to the old name. The repeat got 200, and the old wait got nothing.

**Cause.** The stored write took the place of the third version's, which was also the first version's.

**Fix.** A write is not replaced if it is for a wait that the stored write's sender knew. Only its start is left out.
The seeded test then showed the same loss for a version that had just got an instance again, whose write came after an older one's. Older versions' writes now go newest first.

**Test.** `TestARepeatAfterARollbackCompletesAHalfStoredCall`, and the half-stored calls of `TestAnInstanceTakesOnceWhatItsConnectorAccepts`.

**Cost.** One more question for such a repeat, [which version has sent the stored write](2027-01-09-repeat-by-message-id-taken-twice.md).
