# Setting a command aside blocks all later messages of a key

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

**Promises:** O15 and G15. **Script:** `set_aside_blocks_messages.py`. It showed in 3 of 3 runs, and in the trial before.

The manual says to try `--command` first, and that an envelope's content is then lost. If the envelope delivers a message from another shard,
more is lost. All nodes are ready, but a later plain message of that name and key gets 504, and reaches neither the waiting instance nor a new one.
A restart of all nodes does not help, and `millrace why` finds no fault. Cancelling the waiting instance frees the key.

**Cause, from reading.** `answerSetAside` (`internal/shard/set_aside.go:61`) confirms the envelope without the answer that its protocol expects.
So the consumer keeps `AttemptTo`, and `advance` (`internal/shard/messages/correlation_buffer.go:488`) offers nothing more.

**Fix.** Give each kind of envelope a refusal that its sender understands, such as a declined attempt or a failed call.

**Test.** The repository has none yet.
