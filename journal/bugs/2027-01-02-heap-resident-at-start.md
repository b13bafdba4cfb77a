# Now and then a node made its whole heap limit resident as it started

**How it showed.** About one start in 500 took seconds to listen, and had gigabytes resident instead of 30 MB.

**Cause.** `preferHugePages` allocated one array as large as the heap, to learn its addresses. Go clears the whole of a new array if any of its pages has been used before, which happened when a collection had just freed the top of the heap.

**Fix.** It allocates pieces of 8 MiB and keeps all of them until the last is made. Only a piece that lies on used pages is cleared.

**Test.** `TestAskingForHugePagesDoesNotMakeTheHeapResident` in `internal/node/kernel_linux_test.go` frees the top of the heap first, and fails every time without the fix. The original reproductions, which start hundreds of nodes, now hold.

**Cost.** None.

**Review.** An independent review saw the test fail with one large array, and ran both reproductions again. They held in over 1,500 starts.
