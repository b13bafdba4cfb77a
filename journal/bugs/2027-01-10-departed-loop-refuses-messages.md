# A loop that has left makes senders wait

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

**Promises:** G19 and A26. **Script:** `departed_loop_refuses_messages.py`.

A looping instance with messages in line is migrated to another process, or is cancelled and replaced by an instance of one. That instance takes
each message at once. Yet after 38 more, the publications get 503 because the former process "is 40 messages behind", although it has no
instance. About nine tenths were refused for 40 s, in 3 of 3 runs. By the code, refusals can go on for a whole time to live. Nothing is lost.

**Cause, only read.** `overdueConsumer` (`internal/shard/messages/ttl_extension.go:418`) goes by the former consumer's `ReturnedAt` and `Turn`, and nothing
clears them when its instance ends or moves.

**Fix.** Tell the buffer when a call tree ends or leaves the process, or refuse nothing that another process is waiting to take.

**Test.** The script `departed_loop_refuses_messages.py` under `e2e/testdata/open` is expected to fail.
