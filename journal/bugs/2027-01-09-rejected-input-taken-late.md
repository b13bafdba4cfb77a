# A migrated instance takes late what its old condition had rejected

**Found by** the independent check of the connectors at 0d0ef9ae.

**How it showed.** The old version rejected input 1 and took input 2. The new version accepts both, under another message. Once migrated, the instance took input 1.

**Cause.** Order is kept within one name and key. The new wait is at another mailbox, where the instance has overtaken nothing.

**Fix.** None has been tried. The instance would have to note when the last input that it took was stored, and decline earlier ones under other names.

**Test.** `TestAMigratedInstanceTakesNoCallFromBeforeItsLast`, which is expected to fail.

**Cost.** None.
