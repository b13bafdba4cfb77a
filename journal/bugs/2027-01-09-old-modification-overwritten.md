# A queued input overwrites what a modification set before the upgrade

**Found by.** Following a lead of the second landing, on real nodes. 74 instances had results, messages, writes and modifications during a suspension, with the upgrade from 41c8fb7b at every place among those.

**How it showed.** Four ended with an earlier value. In each, the last write was that of a modification under 41c8fb7b.

**Cause.** That release kept only requests to set variables as [early writes](../2027-01-09-early-writes.md), so it has this fault itself. Its backlog does not say that the modification happened.

**Still open.** No fix has been tried. The first resumption could find such writes in the journal, but that does not tell a modification's own variables from those that its elements have computed.

**Test.** `TestAModificationOfFormatThreeKeepsItsVariables` in `internal/shard/overtaken_test.go` is expected to fail.
