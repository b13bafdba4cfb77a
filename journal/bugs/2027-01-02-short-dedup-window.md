# With a short dedup window, a node's own retry made one call take effect twice

**How it showed.** With `--dedup-window 1s`, the replies to a node were held for 4 s. Its 24 messages and signals started 48 instances.

**Cause.** A router repeats a write for 7 s, but the ids were swept after the window alone.

**Fix.** Every id that has had an effect is remembered for at least a minute. Messages and signals are still deleted after the window, so that
their disk space comes back as before, and their ids stay in `shard/kept_ids.go`.

**Test.** `TestAnIDOutlivesTheRepeatsOfANodeHoweverShortTheWindow` in `internal/shard/kept_ids_test.go`, which fails without the fix. In the
original reproduction 24 calls now start 24 instances.

**Cost.** None at a window of a minute or more.

**Review.** An independent review read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds. A fallback broadcast does not see the kept ids, but each receiving shard remembers a signal for at least an hour.
