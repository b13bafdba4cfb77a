# Fixed mappings, cron searches and FEEL literals were hardly charged, and made other processes' timers late

**How it showed.** A fixed input of 2.5 MB on a multi-instance task, 250 cron timers that never fire, or a literal of 21,000 contexts in a loop made another process's timers 18 to 27 s late.

**Cause.** A model's fixed text was charged only if it reached the journal. A cron search could walk through 40 years, day by day, for a flat charge. `Expression.Eval` charged for loops, but not for the nodes outside them.

**Fix.** Fixed texts, lists of candidates and an ad-hoc subprocess's description are charged by their length. A cron search goes by months, works out each of the 28 shapes of a month once, and is charged for how far it went. An evaluation begins by paying for its nodes.

**Test.** `TestWorkThatLeavesNoEventIsCharged` in `internal/process/limits_test.go` has five cases, each of which fails without the fix. All three original reproductions hold.

**Cost.** Steps with large literals pause sooner, and a literal's nodes count towards its expression's 200,000 steps.

**Review.** An independent review compared the new cron search with the old one in 150,000 random cases, and found no difference. The three reproductions held. Fuzzing the bounds of an entry found thrown-signals-reread.
