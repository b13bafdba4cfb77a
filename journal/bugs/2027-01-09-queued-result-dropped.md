# A suspended instance acknowledges a result and then drops it

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** A result that took the instance past 4 MiB got 204, lapsed at the resumption, and its job was handed out again.

**Cause.** Nothing was checked at the acknowledgement, and every later refusal counted as a lapse.

**Fix.** A result gets the refusal that it would get now. One that is refused only in its turn is kept by an incident at its job, whose resolution tries it again (`requests/refused_results.go`).

**Test.** `TestAQueuedResultThatDoesNotFitIsRefusedOrKept` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** A result that would fit only after an earlier queued input has made room is refused, and must be sent again after the resumption.
