# A token with many tenants or roles could not search

**Found by** the independent check of permissions and tenants at 41c8fb7b.

**How it showed.** With 199 tenants and 4,000 definitions, a search got 413 and a batch operation failed.

**Cause.** Every entry of the scope was tried on every term of the index, in one step.

**Fix.** A filter indexes its scope once, and looks each name up in that.

**Test.** `TestAScopeOfManyEntriesCanBeTriedOnManyDefinitionsInOneStep` and `TestAPartOfAScopeSaysWhatTheWholeDoes` in `internal/view/search`.

**Cost.** A few small maps for each search. The terms are still tried in one step, whatever the token.
