# A spread child's late result loses its time while its call is unconfirmed

**Found by.** `TestEachInputReachesJustTheWaitsThatItsTimeAllows`, in seed 1767.

**How it showed.** The receipt of a call was lost in an outage, and the child ended with a late cause. The parent's next wait missed a signal from after that cause.

**Cause.** The result took over the call's holds, and with them the call's whole cause.

**Fix.** It takes only the holds, unless it has no cause of its own.

**Test.** `TestALateResultKeepsItsTimeWhileItsCallIsUnconfirmed` in `internal/shard/origins_test.go`.

**Cost.** None.
