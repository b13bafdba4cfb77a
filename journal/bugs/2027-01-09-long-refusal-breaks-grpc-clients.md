# A long refusal broke gRPC clients

**Found by** the independent check of the clients at 41c8fb7b.

**How it showed.** pyzeebe reported overload, and the Java client failed all its open calls.

**Cause.** The trailers exceeded the 8 KiB that clients take.

**Fix.** The text of a status is cut at 1,600 bytes.

**Test.** `TestALongRefusalFitsTheTrailersOfStockClients` in `internal/gateway/rpc`. `TestAFailureKeepsItsText` used to expect all of a text of 40 KB, and now expects the exact cut.

**Cost.** Only REST and the Go client show all of a long list of problems.
