# A position from a lost history was taken for one of this history

**Found by** the project's own reading, and shown by the independent check of suspected losses at 41c8fb7b.

**How it showed.** After a restore, the feed from an old search's position skipped 20 new instances and reported no loss.

**Cause.** A position did not say which setbacks its shard had had, as a cursor does.

**Fix.** It says so once there has been one, and a position that does not is from before the first. The feed and `minPosition` judge it by the rule for cursors, `Shard.TookBack`.

**Test.** `TestAPositionFromALostHistoryIsRefused` in `internal/testing/sim`.

**The rest, under cluster version 4.** At first an entry had a suffix only after a setback, because its form was documented and programs may parse it. So two unrelated clusters gave the very same text, and the position of one was accepted by the other.
Now every entry names its cluster, and the changelog gives the step. An entry without a suffix is still accepted, since readers have stored such ones. See [the design](../2027-01-10-answers-that-do-not-mislead.md).

Two other ways were weighed on paper. Counting from a number of the cluster's own keeps the form, but 41c8fb7b documents N as the number of commits. A field beside `position` would not reach the feed or `minPosition`, which are given the entries alone.
