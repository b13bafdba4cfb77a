# An awaited start returned the result of a hidden process

**Found by** the independent check of permissions and tenants at 41c8fb7b.

**How it showed.** After a migration, `start:shipment` got the variables of `fraud`.

**Cause.** Only the start was judged.

**Fix.** The guard also judges the result, by the process in which it came about. A hidden one gives an unknown outcome with the instance's key, as a cancelled one does.

**Test.** `TestAResultFromAnotherProcessIsWithheld` in `internal/gateway`.

**Cost.** None.
