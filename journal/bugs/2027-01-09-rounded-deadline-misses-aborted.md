# A rounded deadline hid ABORTED

**Found by** the independent check of the protocols at 41c8fb7b.

**How it showed.** A stored start with a deadline of 120 s ended as DEADLINE_EXCEEDED.

**Cause.** grpcio rounds a timeout up by as much as 1%, and the margin was at most 250 ms.

**Fix.** The margin is at least 1.25% of the timeout.

**Test.** `TestTheMarginCoversARoundedTimeout` in `internal/gateway/rpc`.

**Cost.** A long call is given up that much earlier.
