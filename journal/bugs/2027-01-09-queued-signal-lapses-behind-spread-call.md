# A queued signal lapses while a spread call is under way

**Found by.** `TestEachInputReachesJustTheWaitsThatItsTimeAllows`, in seed 106742. The other 9,999 seeds from 100000 on pass.

**How it showed.** A suspended instance queued two signals of one name. After the resumption, the first led to spread calls that ended at once, and then to another wait for that name.
The second signal lapsed while the calls were under way, and that wait never got it. The journal shows `INPUT_LAPSED`.

**Cause.** A signal that a journal has shown as queued counts as had, so the late wait does not collect it.

**Still open.** No fix has been tried. `Fanouts.Take` could give such a signal back, as it does one that no journal shows. A journal would then show it as lapsed and later as received, and it must not be counted twice.

**Test.** `TestAQueuedSignalReachesTheWaitBehindASpreadCall` in `internal/shard/origins_test.go` is expected to fail.
