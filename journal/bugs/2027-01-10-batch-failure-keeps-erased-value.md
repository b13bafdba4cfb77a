# A batch operation's failure quoted an erased value

**Found by** an independent check of `7db3989f`.

**How it showed.** A migration refused an instance and quoted its customer's address, which the operation still showed after the erasure.

**Cause.** The operation's part had a copy of the refusal's text.

**Fix.** The text is an auxiliary row of the instance, and goes with it. After a split, each failure is listed by the shard that has its instance.

**Cost.** The reason also goes when the instance's retention is over. A text that cluster version 4 has stored is no longer shown once its instance is gone, but stays in the part's row until that expires.

**Test.** `TestOnlyTheListedInputsOfAnErasedInstanceRemainInTheAPIOrInANewBackup` in `internal/node`.
