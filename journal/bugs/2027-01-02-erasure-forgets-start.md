# Erasing the latest run of a business id hid its earlier runs, and their starts took effect twice

**How it showed.** A business id had two runs, and the second was erased. After the dedup window, a search for the id did not find the first,
and the repeat of the first start created a new instance.

**Cause.** The rows of earlier starts are looked at only if the business id has its own row, and that was deleted with the latest start.

**Fix.** That row counts the earlier starts. If the latest is forgotten while any is left, one of them takes the row over.

**Test.** `TestErasingARunOfABusinessIDHidesNoOther` in `internal/shard/start_test.go` erases four runs in several orders. It fails
without the fix. In both original reproductions the repeat now gets its first answer.

**Cost.** One more field in the row of a business id that has been used twice.

**Review.** An independent review read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds.
