# The checks of the first landing under cluster version 3

`.ci/run` was not run whole, and nothing ran on a clean clone. Its parts ran side by side, on 5e338119 or a few commits later.

| Run | Verdict |
|---|---|
| `make test-unit test-race test-cluster` and all of `e2e` | Many failed, because Go's build cache had filled the disk. The shard's tests and the whole simulation passed. |
| The failed ones again, and `make test-promises test-disk` | All passed but `TestEveryItemHasItsOwnKeyAndIsFoundByEachValueThatItShows`. It was right: a nameless task was found by its id but did not show it. That is mended. |
| `make lint lint-console test-open` | They passed. |
| An aimed `verify` | It was cut off, and has no verdict. |

Fixes for several regressions are kept in history, unmerged, as 434aa7a2 and aa26a6e6, because their tests did not pass in the time left.

The cost of the fixes is not measured. A commit now takes three syncs in a row instead of one.
The reproductions ran step by step, but not together on the final code, and those of earlier bugs did not run.

Reviews found these changed tests looser than before: the repeated `recover` in `verify`, `TestAFetchThatTheNetworkRepeatsIsServedOnce`,
`TestKnownCallersConnectionsAreBoundedByTheBudget` and the test of separate backup folders. leaver-shares-unevenly still fails 3 of 40 seeds.
The Helm chart's new volume was never rendered.
