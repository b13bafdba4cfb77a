# A migrated wait took what its new condition excludes

**Found by** the independent check of the connectors at 7f921593.

**How it showed.** The call was answered as unmatched, and the instance went on.

**Cause.** An excluded wait fell back on the version that had opened it, even if only the condition differed.

**Fix.** The present connector alone decides. If that goes by another name or key, the old message carries its verdict.

**Test.** `TestAMigratedWaitGoesByItsPresentConditionAndVariables`.

**Cost.** An old version's message is also stored if only a newer version's condition holds, and has that one's variables too.
