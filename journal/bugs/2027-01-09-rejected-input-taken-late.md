# A migrated instance takes late what its old condition had rejected

**Found by** the independent check of the connectors at 0d0ef9ae.

**How it showed.** The old version rejected input 1 and took input 2. The new version accepts both, under another message. Once migrated, the instance took input 1.

**Cause.** Order is kept within one name and key. The new wait is at another mailbox, where the instance has overtaken nothing.

**Earlier.** None has been tried. The instance would have to note when the last input that it took was stored, and decline earlier ones under other names.

**Fix.** A migration that replaces a route is refused. A mended condition can be had under the old message, where the instance has overtaken what it rejected. An event that is added beside the old one still gets the buffered inputs that nothing in the instance has taken, as [any wait that opens late](../2027-01-10-where-an-input-goes.md) does. See [the decision](../2027-01-10-fixed-identity-and-route.md).

**Test.** `TestAMigrationThatWouldChangeARouteIsRefused`, and the check of order in `TestAnInstanceTakesOnceWhatItsConnectorAccepts`.

**Cost.** Renaming a message takes two migrations.
