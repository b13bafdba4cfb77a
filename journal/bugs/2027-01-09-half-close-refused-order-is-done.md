# An order was called refused and was taken

**Found by** the independent check of the protocols at 41c8fb7b.

**How it showed.** After a half-close, accepting a loss of data got 409 and took effect.

**Cause.** Every error of an order became INVALID_STATE, even the end of the wait for it.

**Fix.** That now gives 504.

**Test.** `TestAnOrderThatIsNoLongerAwaitedIsNotCalledRefused` in `internal/gateway/rest`.

**Cost.** None.
