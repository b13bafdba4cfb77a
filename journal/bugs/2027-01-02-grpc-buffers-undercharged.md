# gRPC's buffers took many times what a client was charged for them

**How it showed.** In a test of the server, an unfinished message that came in frames of one byte took 44 times its length, and one in frames of 1,025 bytes four times. An unread reply of 33 KiB took a whole MiB. So a reader could exceed the node's memory without filling the clients' pool.

**Cause.** Messages were charged by their length. But gRPC keeps an object for each frame and each reply, and its own pool of buffers has only five sizes.

**Fix.** Buffers come in every power of two (`internal/gateway/exchange/buffers.go`). A frame is charged at least 64 bytes and a reply 256, until the last of it has left the buffer (`internal/gateway/serve/backlog.go`). What gRPC holds is then at most about twice the charge.

**Test.** `TestAMessageInTinyFramesIsChargedForEachUntilItIsWhole` and `TestTinyRepliesAreChargedForEachUntilTheyAreWritten` in `internal/gateway/serve/accounting_test.go`, and `TestAnEncodedMessageTakesLessThanTwiceItsLength` in `internal/gateway/exchange/codec_test.go`, fail without the fix. The frames of one byte now take less than they are charged.

**Cost.** Two small allocations for each call. A reply stays charged in full until its end is written.

**Review.** An independent review looked for other memory that outlives its charge. A decoded request was charged by its encoded length, so a job stream that named 60,000 empty tenants held eight times its charge for as long as it liked. The items of lists are now charged (`TestAnOpenCallIsChargedForTheItemsOfItsLists` in `internal/node/memory_test.go`). Long headers and frames of settings are mended under [strangers-connections](2027-01-02-strangers-connections.md). Another independent review read the charge for lists, and saw its test fail without it.
