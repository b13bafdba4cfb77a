# A repair that awaits its turn undoes a later one

**Found by.** The independent check of the fixes at c3623188. It is a regression from 7f921593, by the fix of [repair-passes-queued-input](2027-01-09-repair-passes-queued-input.md).

**How it showed.** Behind a queued input, one modification moved a token to a subprocess's terminate end event, and a second activated a task there. The resumption terminated that task.

**Cause.** The first token waited for the input, so the second modification found the scope still active.

**Fix.** A modification takes a scope that such a token will end for ended, and creates a new one, as without the suspension. To take the first token's turn at once would have let the input lapse.

**Test.** `TestARepairThatAwaitsItsTurnDoesNotUndoALaterOne` in `internal/shard/overtaken_test.go`.

**Cost.** Where no new scope can be made, as behind the process's own terminate end event, the modification gets 409.
