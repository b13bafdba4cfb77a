# Promoting a copy of the backup stops the live primary

**How it showed.** [An independent check](../runs/2027-01-10-check-of-promotions.md) rehearsed a promotion on a copy of the backup, in the primary's network. The primary stopped in both runs. `7db3989f` goes on.

**Cause.** A promoted cluster now [tells the former nodes directly](../2027-01-10-promotion.md). A real promotion from a replicated bucket looks the same to them as this rehearsal.

**Why the change stays.** Without it, a primary that cannot reach the storage acknowledges writes that are lost. This bug loses nothing, and deleting `SUPERSEDED` brings the primary back.
An order that says which of the two is meant would end it, and has not been built.

**Test.** `drill_promotion_stops_primary.py` under `e2e/testdata/open` is expected to fail.
