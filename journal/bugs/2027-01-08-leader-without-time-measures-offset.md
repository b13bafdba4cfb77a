# A leader that did not know the time made a message expire

**How it showed.** Seed 1004100589 of `TestSeeds`, one of 1,800 new runs. All three nodes lost power just after a start. The instance's wait then missed a message that had two
seconds to live when the wait opened, and its deadline fired without a note.

**Cause.** One node stayed down, and another's clock was on probation, so the shard's first leader had no quorum of clocks. Its time ran on from its log, 3.4 s behind, with
an uncertainty of zero. It could log nothing, but it did send the envelope about the wait. From the receipt it concluded that the mailbox's clock was 3.4 s ahead, and sent the envelope again with that offset.

**Fix.** A leader sends no envelope until a quorum of its clocks has agreed once. That costs nothing, since it could not log the receipt before then. An unbounded
uncertainty would have kept the measurement true, but would have let the wait take messages that had expired long before it.

**Test.** `TestALeaderSendsNothingUntilItKnowsTheTime` in `internal/shardhost/outbox_sender_test.go`.

Two other seeds of that run, 1004100166 and 1004100470, failed through the script. A shard rightly waited after two bad disks, and two of its replicas said so. The
script's operator asked only the third, and so put the disk back a minute late. It now asks all three.
