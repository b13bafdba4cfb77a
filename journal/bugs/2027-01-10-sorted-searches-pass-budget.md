# Sorted searches took a node to four times its budget

**Found by** an independent check.

**How it showed.** 300 clients sorted variables of 900 KB by value. A node with 512 MiB passed 1 GiB in five seconds, and reached 2.1 GB.

**Cause.** The pool closed the largest connections and wrote their accounts off, but their searches went on reading pages, for which nobody paid. Pages were charged only once they had come, and the charge for those that had been discarded was never given back.

**Fix.** Every loop that reads several pages for one reply goes through `readPage`. It reads on only while the client is there, and only once what it keeps and room for the next page have been admitted.
The same mistake was mended in three more places. A page that waits for further shards now counts against a bound of the node. A page that is cut no longer keeps the rest of its items in memory. A deployment that waits to be parsed is dropped once its caller has gone.
The case then took at most 396 MB. Its clients got 38 answers and 3,440 refusals, and no connection was closed. A node's merging of its own shards' pages for another node is still bounded only by its 1.7 s.

**Cost.** Under such load searches get 503, and their pages compete with large writes for the same half of the pool. A client that closes its half of the connection counts as gone after the first page.

**Test.** `paging_test.go` in `internal/gateway/rest`, `TestPagesThatWaitForFurtherShardsAreBounded` and `TestADeploymentStopsWaitingOnceItsCallerHasGone`.
