# An oversized gRPC call looked like overload

**Found by** the independent check of the protocols at 41c8fb7b.

**How it showed.** It got RESOURCE_EXHAUSTED or INTERNAL.

**Cause.** The server used grpc-go's codes instead of the manual's.

**Fix.** Every limit on size gives INVALID_ARGUMENT.

**Test.** `TestAMessageMayExceedTheWindowButNotTheLimit` in `internal/gateway/rpc`. It used to expect the wrong code.

**Cost.** None.
