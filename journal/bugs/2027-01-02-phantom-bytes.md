# A stranger without a token had honest clients' connections closed

**How it showed.** Refused gRPC calls with bodies, on 3,000 connections, filled the clients' pool, although the node had thrown the bytes away. Honest requests of 100 KB were then evicted.

**Cause.** A connection was charged for every DATA frame, and only a received message gave bytes back. So the bytes of refused, cancelled and failed calls stayed until the connection closed.

**Fix.** The connection follows the frames of each stream, and charges them to its call. A stream without a call is not charged, and a call gives back all that it holds once its stream is closed and its handler has returned.

**Test.** `TestCallsThatAreOverHoldNothing` in `internal/gateway/serve/accounting_test.go` fails without the fix, for a refused call, a cancelled one and one whose handler returned early. The original reproduction now holds. `TestAConnectionFullOfUnfinishedMessagesIsClosed` had passed only through this bug, because gRPC refused its calls for lack of `:authority`. It now sends that.

**Cost.** A map entry and about ten uncontended locks for each call.

**Review.** An independent review saw the test fail without the refund, and the reproduction holds. Comparing the charges with the heap showed the opposite fault, which is mended as [grpc-buffers-undercharged](2027-01-02-grpc-buffers-undercharged.md).
