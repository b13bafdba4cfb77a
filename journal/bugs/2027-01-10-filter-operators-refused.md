# Two searches refuse operators

**Found by** an independent check.

**How it showed.** The searches of cluster variables and of wait states refused `$eq`, which Camunda's Java client sends even for a plain value.

**Cause.** Both filter a fetched list in the gateway, and had their own filters of plain strings.

**Fix.** They read and judge their members with the code of the other searches. Wait states still need one instance.

**Cost.** None.

**Test.** `TestClusterVariablesAreFilteredWithOperators` and `TestWaitStatesAreSearchedInOneInstanceHoweverThatIsNamed` in `gateway/rest`.
