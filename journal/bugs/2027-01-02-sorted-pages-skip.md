# Sorted pages skipped and repeated items, and long values were not sorted

**How it showed.** After two priorities had changed between two pages, one task of ten was skipped and one came twice. Texts that differed only after 256 bytes came in any order.

**Cause.** The cursor held the sort values of the next item, so an item could cross it, and texts were cut to fit it.

**Fix.** The cursor holds a 64-bit hash for each match that has been returned. A page is the first of the other matches in their present order. Texts are compared whole, and a variable's value is cut only after the sort.

**Test.** `TestASortedSearchRepeatsAndSkipsNothingWhileValuesChange` and `TestLongTextsAreSortedByAllTheirBytes` in `internal/gateway/rest/sorted_test.go` fail without the fix. The original reproduction now holds.

**Cost.** Such a cursor takes 11 bytes for each item, and so up to 54 kB. A sort by a variable's value counts whole values towards the limit of 8 MiB.

**Review.** An independent review read the fix and reran the original reproduction, which held. An item that stops matching and then matches again between pages can come a second time.
That breaks no promise, because only an item that matches for the whole time is promised to come exactly once.
A third paged through 123 orders of five kinds of item on real nodes, while variables, priorities, retries and versions changed. Each item came once.
