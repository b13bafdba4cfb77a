# A step that threw signals with large variables took twenty times an entry's budget

**How it showed.** `FuzzEntryIsBounded` failed for seed 24. One entry cost 162 million units, or about 1.6 s, where its budget is 8 million.

**Cause.** Before and after each throw, the shard counted the signals of that name in its outbox, up to 128. That read their variables too, which came to over 100 MB for each count.

**Fix.** A thrower is also throttled once 2 MiB of such signals are on their way, so the count ends there.

**Test.** That seed is now one of those of `FuzzEntryIsBounded` in `internal/shard/meter_test.go`, and fails without the fix.

**Cost.** Instances that throw signals with more than 16 KiB of variables are throttled sooner.

**Review.** An independent review had wide instances and modifications throw up to 3,000 signals of 1 to 250 KB under 1 to 30 names. No entry cost more than 5.3 million units.
