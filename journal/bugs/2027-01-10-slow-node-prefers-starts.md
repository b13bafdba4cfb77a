# A slow node prefers starts

**Found by** an independent check of `7db3989f`, on real nodes.

**How it showed.** One node had about 2% of a core, and got mixed batches with starts of 60 processes and a fifth as many messages for waiting instances. In 13 to 45 batches of 500, it turned away
92 to 96% of the messages and took 84 to 90% of the starts, in three runs of three. The control held, and so did 3.5% of a core.

**Cause.** A strained node's intake gave each source ten requests a tick. Each process's starts are a source, but all of a caller's messages are one.

**Fix.** For a second after the intake has turned away any other write, all starts together count as one source. Reads that it turns away do not count, or a flood of them would hold back all starts.

At first no start passed in that second. An independent check showed that one caller's flood of messages then stopped a light process, against P10:
28 of its 75 starts were turned away, and none before the change.

**Cost.** A node whose loop keeps work waiting for over 300 ms takes 100 starts a second in all while it turns writes away, so light processes are refused too if heavy ones are starting there. Its answer says that another node may have room.

**Test.** `TestAllStartsCountAsOneSourceWhileAWriteIsTurnedAway` in `internal/flow`.
