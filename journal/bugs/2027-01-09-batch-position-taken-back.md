# After a restore, the position of a batch operation's answer was refused

**Found by** looking for other positions while mending last-kept-too-late.

**How it showed.** A restored cluster answered 409 to the position that it had just given with a list of batch operations.

**Cause.** That answer made its own position, which said nothing of setbacks, and so passed for one of the lost history.

**Fix.** It comes from `Shard.Progress`, as all others do.

**Test.** `TestAPositionFromALostHistoryIsRefused`.

**Cost.** None.
