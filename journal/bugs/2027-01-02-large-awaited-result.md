# An awaited result of nearly 4 MiB gave a stock gRPC client a code on which it starts the instance again

**How it showed.** Variables within about 35 bytes of an instance's limit made a reply of over 4 MiB. The client's library reported `RESOURCE_EXHAUSTED`, although the instance had completed.

**Cause.** The gateway did not look at the size of the result.

**Fix.** A result over 4 MiB is answered with `ABORTED` and the instance's key.

**Test.** `TestAResultThatAStockClientWouldRefuseIsUnknown` in `internal/gateway/zeebe/zeebe_test.go` gets `RESOURCE_EXHAUSTED` without the fix. The finding had no script.

**Cost.** A client that has raised its own limit must also fetch fewer variables for such a result.

**Review.** An independent review only read the fix, and found nothing wrong.
