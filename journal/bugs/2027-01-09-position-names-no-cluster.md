# A position from a lost history was taken for one of this history

**Found by** the project's own reading, and shown by the independent check of suspected losses at 41c8fb7b.

**How it showed.** After a restore, the feed from an old search's position skipped 20 new instances and reported no loss.

**Cause.** A position did not say which setbacks its shard had had, as a cursor does.

**Fix.** It says so once there has been one, and a position that does not is from before the first. The feed and `minPosition` judge it by the rule for cursors, `Shard.TookBack`.

**Test.** `TestAPositionFromALostHistoryIsRefused` in `internal/testing/sim`.

**Cost.** After a setback, an entry has a suffix. It has none before, because its form is documented and programs may parse it.

**Left.** So the position of an unrelated cluster that was never set back is not recognized. Nor is `catalog:N`, from which nothing is resumed.
