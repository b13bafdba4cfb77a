# A healthy node cut off gRPC calls that it had stored, with a code on which stock clients resend

**How it showed.** One client sent 800 starts of 900 KiB at once. The node closed its connection, and a few calls that had started an instance ended with `UNAVAILABLE`.

**Cause.** The messages that were still arriving filled the clients' pool, and an eviction closed the socket whatever calls were under way.

**Fix.** An eviction has two steps (`internal/gateway/serve/accounted_conn.go`). The connection first takes no more calls and no more data, and ends the calls that have reached a handler, so that a write gets its answer or `ABORTED`. Once those answers are written, or after 2 s, the node half-closes the socket, and reads it empty so that no reset overtakes them. While evicted connections still have half a pool of memory, other large uploads wait.

**Test.** `TestAnEvictionAnswersTheCallsThatWereTaken` in `internal/gateway/serve/accounting_test.go` gets `UNAVAILABLE` without the fix. The original reproduction now passes.

**Cost.** An evicted connection's memory stays for up to 2 s longer. A client that reads nothing for those 2 s still sees a broken connection.

**Review.** An independent review read the order of an eviction for a call that could be taken and not answered, and found none but the admitted case. The test fails with the old eviction and passed 100 times under the race detector on two overloaded cores, and the reproduction passes.
