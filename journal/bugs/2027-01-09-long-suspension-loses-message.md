# A message for a suspended instance is deleted after the dedup window

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** An instance lost a message if its wait was behind a queued result, if it was created suspended, or if it was migrated, and the suspension outlasted the dedup window.

**Cause.** A mailbox kept a message only for a wait that it knew of.

**Fix.** A suspended instance works out the mailboxes of its model's message waits from its variables and its queued inputs, and pins them (`messages/pins.go`). It also rehearses its resumption on a copy, which finds the keys that scripts and mappings compute (`process/foresight.go`). A wait that opens more than a window late, at a mailbox that was not pinned, gets `MESSAGE_MAY_HAVE_BEEN_MISSED`.

**Open up to cluster version 3.** A key is not foreseen if it comes from a published message, a decision, the clock or a random number, or belongs to a child that has yet to start, or to a caller outside the family or over eight calls up. An instance with over 256 elements and waits, or 256 KiB, is not rehearsed. Nor does one that was suspended before the upgrade pin anything. This cannot be mended in general: a key that depends on the time of the resumption may be any, so every shard would have to keep every message of that name for as long as one forgotten instance is suspended. That fills other instances' disks, or gets their messages refused.

**Test.** `TestASuspensionThatOutlastsTheDedupWindowLosesNoMessageUnseen` in `internal/shard/token_contexts_test.go`. Its last key, which a published message brings, was expected to fail.

**Cost.** A suspended instance is loaded and rehearsed twice in each dedup window, and sends one envelope for each of up to 64 mailboxes. Those keep the messages that its process has not had.

**Mended.** A suspended instance now takes its inputs as they come, under cluster version 4. Each wait opens when its token comes to it, so no key has to be foreseen. A wait behind a held throw or a held end opens only at the resumption, and its messages need a time to live that lasts until then. `TestASuspensionThatOutlastsTheDedupWindowLosesNoMessage` in `internal/shard` shows it.
