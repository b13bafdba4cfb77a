# A view's work was charged to the log entry, on some replicas only

**How it showed.** It was found by reading, while the people of user tasks were added to the index. No run has shown replicas that differ.

**Cause.** A view computes an instance's entry within the step. For an indexed variable of an instance that has a snapshot, that read pages or a blob, and those reads are charged
to the entry's meter. A view whose queue has overflowed computes nothing. So two replicas that both ran the entry could use up its budget in different places, and then hold different rows.

**Fix.** Such an instance's entry is computed after the log entry, as that of a broad instance is. That costs a follower a load of the instance for each batch.

**Test.** `TestAStepCostsTheSameWhetherOrNotTheViewHasOverflowed` in `internal/view/people_test.go`. Before the fix, one step was charged 23,980 bytes on one replica and 13,578 on the other.
