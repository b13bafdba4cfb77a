# A user task's completion passes the inputs of other members

**Found by.** The independent check of the core at 7f921593. The second case is a regression from 41c8fb7b.

**How it showed.** Parent and child were suspended. A child's earlier result overwrote what a clerk had then entered in the parent, and a completion in the child passed the parent's earlier signal.

**Cause.** The documented 409 went only by the instance's own inputs.

**Fix.** It goes by those of the family's other suspended members too.

**Test.** `TestASuspensionOfAFamilyLeavesTheSameJobs` in `internal/shard/suspended_call_tree_test.go`.

**Cost.** Those requests get 409 until the resumption. Only the 64 nearest members are asked.
