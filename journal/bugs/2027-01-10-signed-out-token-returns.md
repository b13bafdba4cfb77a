# A signed-out token is accepted again after a restart or a restore

**Found by.** An independent check of 7db3989f. It was a stated limit.

**Cause.** A node's copy of the list was only in memory, and a restored catalog has none.

**Fix.** [A sign-out does not depend on the provider](../2027-01-10-sign-outs-hold.md).

**Cost.** The file `sign-outs` in the data folder. People's requests wait up to 10 s after a start, and their tokens are renewed after a restore. A token without `iat` outlasts a restore.

**Test.** `TestASignOutOutlastsARestartWhileTheCatalogIsDown` and `TestARestoreEndsPeoplesEarlierTokens`.
