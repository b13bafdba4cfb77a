# After `millrace recover`, every search went through a billion keys that did not exist

**How it showed.** A random run in which an operator ended some waits was still searching after a quarter of an hour.

**Cause.** A shard skips keys for each accepted loss. A search looked up a bitmap for every 4,096 pages between the first key and the last, and so made 4,096 more look-ups for each term and each loss, for good.

**Fix.** A search that has a wide range left takes the empty pages off its near end.

**Test.** `TestASearchSkipsTheKeysThatALossLeftOut` in `internal/view/cost_test.go` fails without the fix. That run now takes 2.5 s.

**Cost.** One more read for every 4,096 pages, on shards that have used over four million blocks of keys.

**Review.** An independent review made the same gaps on real nodes by four restores in a row, and paged through three kinds of search in both directions. Nothing was missed or repeated, and no page was wasted. `millrace recover` itself was not run for this.
