# Draining a dead node did not remove it from the list of members

**How it showed.** The node stayed listed until `--replace-after`, and so for ever with `--replace-after 0`. Each deployment waited 2 s for it.

**Cause.** A node has left only once it is both drained and declared dead, and only `--replace-after` declared it so.

**Fix.** A neighbour also declares a node dead if it is drained, holds no replica, and has been silent for 5 s. If it returns it is listed again, still drained.

**Test.** `TestADeadNodeThatIsDrainedLeavesTheListOfMembers` in `internal/testing/sim/drain_test.go` fails without the fix. The original reproduction holds.

**Cost.** None.

**Review.** An independent review ran the test with 30 timings. A third killed a real node after its drain, drained a paused one, brought both back, and killed one whose drain had been cancelled. The list was right each time. A fourth found that the node stayed if all its neighbours were drained too, because only a node that led a group could declare it dead. Any neighbour now may, and `TestADeadNodeLeavesTheListAlthoughItsNeighboursAreDrained` fails without that.
