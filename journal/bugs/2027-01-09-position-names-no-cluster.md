# A position from a lost history was taken for one of this history

**Found by** the project's own reading, and shown by the independent check of suspected losses at 41c8fb7b.

**How it showed.** After a restore, the feed from an old search's position skipped 20 new instances and reported no loss.

**Cause.** A position did not say which setbacks its shard had had, as a cursor does.

**Fix.** It says so once there has been one, and a position that does not is from before the first. The feed and `minPosition` judge it by the rule for cursors, `Shard.TookBack`.

**Test.** `TestAPositionFromALostHistoryIsRefused` in `internal/testing/sim`.

**Cost.** After a setback, an entry has a suffix. It has none before, because its form is documented and programs may parse it.

A position that names an unrelated cluster gets 400 as `minPosition` too, as it did in the feed.

**Still open.** The position of an unrelated cluster that was never set back is not recognized. While an entry has its documented form, no fix is possible: it is a range of slots and a count of commits, so two clusters give the very same text.
A suffix on every entry would end that, and would break each program that parses the count, to guard against a mistake that no fault causes. The feed's cursors, which are what readers store, do name their cluster.
The subtest `never_set_back` is expected to fail. Nothing is resumed from `catalog:N`.

Two ways round the proof were weighed on paper. Counting from a number of the cluster's own keeps the form, but 41c8fb7b documents N as the number of commits. A field beside `position` would not reach the feed or `minPosition`, which are given the entries alone.
