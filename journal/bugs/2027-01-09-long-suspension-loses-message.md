# A message for a suspended instance is deleted after the dedup window

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** An instance lost a message if its wait was behind a queued result, if it was created suspended, or if it was migrated, and the suspension outlasted the dedup window.

**Cause.** A mailbox kept a message only for a wait that it knew of.

**Fix.** A suspended instance works out the mailboxes of its model's message waits from its variables and its queued inputs, and pins them (`messages/pins.go`). A wait that opens more than a window late, at a mailbox that was not pinned, gets `MESSAGE_MAY_HAVE_BEEN_MISSED`.

**Still open.** A key is not foreseen if it is computed after the resumption, is local to an element, or belongs to another instance, such as a child that has yet to start. Nor does an instance that was suspended before the upgrade pin anything. The first cannot be mended in general: a script may compute any key, so every shard would have to keep every message of that name for as long as one forgotten instance is suspended. That fills other instances' disks, or gets their messages refused.

**Test.** `TestASuspensionThatOutlastsTheDedupWindowLosesNoMessageUnseen` in `internal/shard/origins_test.go`. Its computed key is expected to fail.

**Cost.** A suspended instance is loaded twice in each dedup window, and sends one envelope for each of up to 64 mailboxes. Those keep the messages that its process has not had.
