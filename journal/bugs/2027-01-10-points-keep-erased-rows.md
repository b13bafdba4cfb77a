# The continuous backup could keep an erased instance for good

**How it showed.** It was found by reading: a chain's first file stayed in use until the chain was twice the size of its store.

**Cause and fix.** See [what the manual admitted](../2027-01-10-admitted-by-default.md#erased-instances-in-backups).

**Test.** `TestAnOldChainIsRenewedSoThatItsDeletedRowsCanBePruned` in `internal/storage/backup`.
