# Counts never answer with thousands of definitions

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

4,000 definitions have one instance each, which waits in ten tasks. `/api/v1/counts` then takes 4 s and 3.3 s of CPU time, and names the
idle shard as missing. A search by `elementId` and the statistics of all definitions get 503. It showed in 2 of 2 runs with 512 MiB.
With the default 2 GiB, 6,000 definitions of 110 tasks failed in all 12 rounds, and 4,000 recovered after 28 s.
Versions count as definitions, and a deployment gives all its files new ones, so a cluster can get there by age.

**Cause (read; the threshold of 30,000 to 40,000 elements agrees).** `countDefinitions` in `internal/view/counts.go:30` must find every element in one slice,
and otherwise begins again. The elements are in an LRU cache of a fixed 8 MiB (`internal/view/elements.go:14`), which a scan in order empties
before it comes round.

**Fix.** Let a count or a search keep its place and its results between slices, or store the elements' ids in the index.

**Test.** The script `counts_never_answer.py` under `e2e/testdata/open` is expected to fail.
