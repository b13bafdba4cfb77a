# Readers of long journals made another process's timers late

**Found by** the independent check of the promises at 7f921593. `41c8fb7b` has it too.

**How it showed.** On three one-core nodes, 1,500 callers read pages of 10,000 events without a pause. Another process's writes got 504, and its timers were up to 5.6 s late.

**Cause.** A reply was charged to its shard's queue of reads by its bytes. Small events take far longer than that to decode and to write as JSON, so the gateways took all the CPU time.

**Fix.** A page of a journal is also charged for each event beyond its first hundred (`internal/shardhost/reads.go`).

**Test.** `TestReadsOfALongJournalArePacedByTheirEvents` fails without the fix. In the original case, the other process's writes now take at most 0.1 s, and its timers are on time.

**Cost.** A shard gives readers of long journals about 150,000 events a second, or a third of that while it is busy. Further readers get 503.
