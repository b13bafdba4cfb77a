# A node could crash just before the switch to cluster version 4

Date: 2027-01-10

**How it showed.** In one of two rolling upgrades from `a46fcb10` under faults, on starved cores, a node that ran `millrace-v3` ended with a nil dereference at `internal/engine/upgrade.go:176` of `b0d596c6`.
It was started again, the switch finished, and every promise held. `promisecheck` lists a node that exits only as a note, so the run passed, and its logs were deleted.

**Cause.** Before the switch, the catalog's leader has every shard commit an entry, and reads each receipt's times. `rolloutWait.ask` asks again if the receipt's catalog version is too low, which also covers a reply without a receipt.
This wait is for version 0, so such a reply passes as a confirmation. We take it to have been a shard's refusal under overload, but did not see it.

`a46fcb10` and the present build would dereference the same missing receipt a line later. The present build waits for version 0 only before a switch to a later cluster version.

An independent check later reproduced it in three of six upgrades, with a shard whose queue was full, which confirms the guess.

**Fix.** A reply without progress is no answer, and the shard is asked again. The programs of all four earlier cluster versions had the same line, and all have the fix. It has no cost.

**Test.** `TestARefusalConfirmsNoRollout` in `internal/frontend`.
