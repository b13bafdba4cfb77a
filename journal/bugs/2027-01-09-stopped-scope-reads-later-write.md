# The output mapping of a repair that awaits its turn reads a later write

**Found by.** The independent check of the fixes at 9b050eaa. It is a regression from 7f921593, by the fix of [repair-passes-queued-input](2027-01-09-repair-passes-queued-input.md).

**How it showed.** Behind a queued input, a token was moved to the end of a subprocess, and `rate` was changed afterwards. The subprocess's output had the new rate.

**Cause.** The scope now ended in the token's turn, after the resumption.

**Fix.** The turn keeps the sources of the mappings around its token. They stand in for the values that later writes have set.

**Test.** `TestTheMappingsOfAScopeThatARepairHasEndedDoNotSeeALaterWrite` in `internal/shard/overtaken_test.go`.

**Cost.** Those variables are stored once more, until one repair has kept about 1.5 MB.
