# A queued input overwrites what a modification set before the upgrade

**Found by.** Following a lead of the second landing, on real nodes. 74 instances had results, messages, writes and modifications during a suspension, with the upgrade from 41c8fb7b at every place among those.

**How it showed.** Four ended with an earlier value. In each, the last write was that of a modification under 41c8fb7b.

**Cause.** That release kept only requests to set variables as [early writes](../2027-01-09-early-writes.md), so it has this fault itself. Its backlog does not say that the modification happened.

**Fix.** The resumption of a suspension that began before the upgrade finds those writes in the journal, and makes early writes of their present values (`internal/shard/calltrees/old_modifications.go`).
A modification's own variables can be told from those that its elements compute, because they come before the placement of its last token.

a8ade860 kept only the values that still stood. Its independent check showed that this lost what an activated script had computed from one.

**Test.** `TestAModificationOfFormatThreeKeepsItsVariables` and `TestOnlyTheOwnVariablesOfAnOldModificationAreRestored` in `internal/shard/overtaken_test.go`. The first failed at 954f2048.

**Cost.** That one resumption reads the events of its suspension, up to 64 MiB of them. An input of the same millisecond as the modification counts as the later one.
