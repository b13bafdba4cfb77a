# Whether the next child gets the signal that its sibling threw is chance

**Found by** the independent check of the core at 954f2048. `41c8fb7b` has it too.

**How it shows.** A child throws a signal and ends, and in the same run its parent calls another that waits for that signal. Of 30 equal families on three nodes, about 20 complete.

**Cause.** A throw is sent at once, while its run may take more commits, as a long one does. An instance that starts after the signal was logged on its shard does not get it.

**Open up to cluster version 3.** "Try delivering a local throw only after the rest of its run" (8b7688cf) did not change that on three nodes: 21 of 30 completed. It was reverted.
Every throw would have to wait for the end of its run, but a loop of throws is one run, and is throttled by the delivery of its earlier throws.

**Test.** `TestTheNextChildGetsItsSiblingsSignalHoweverSlowThatIs` in `internal/shard/sibling_signal_test.go` was expected to fail.

**Mended.** Under cluster version 4 the rest of a run is late after a throw. The waits that it opens then always collect that signal. `TestTheNextChildGetsItsSiblingsSignalHoweverSlowThatIs` in `internal/shard` shows it.
