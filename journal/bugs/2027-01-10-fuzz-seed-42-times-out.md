# `make fuzz` stops at an input that passes

**Found by** `make soak`.

**Cause.** Go's fuzzer fails any input that takes 10 s, and seed 42 of `FuzzEntryIsBounded` took 20. Its activities had already been made
six times narrower while fuzzing, which still left the verdict to the machine's speed. The only input was a seed, which coverage cannot guide.

**Fix.** It is an ordinary test with the same 13 seeds, `TestEveryEntryIsBounded`. `make soak` runs 500 seeds, at the full width.
