# A queued signal lapses while a spread call is under way

**Found by.** `TestEachInputReachesJustTheWaitsThatItsTimeAllows`, in seed 106742. The other 9,999 seeds from 100000 on pass.

**How it showed.** A suspended instance queued two signals of one name. After the resumption, the first led to spread calls that ended at once, and then to another wait for that name.
The second signal lapsed while the calls were under way, and that wait never got it. The journal shows `INPUT_LAPSED`.

**Cause.** A signal that a journal has shown as queued counts as had, so the late wait does not collect it.

**Fix.** Any signal that finds no wait in its turn is given back, so a late wait collects it. A mark keeps it from counting the instance twice. Holding the backlog until the calls are settled was rejected, because the instance would then stop with any of their shards.

**Test.** `TestAQueuedSignalReachesTheWaitBehindASpreadCall` in `internal/shard/token_contexts_test.go`.

**Cost.** The journal shows such a signal as lapsed, and then as received. Like any that a late wait collects, it must be less than an hour old.
