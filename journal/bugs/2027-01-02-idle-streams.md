# A reader killed a node with idle gRPC calls

**How it showed.** 2,000 calls without a message on each of 150 connections took the node past 4 GiB.

**Cause.** Only messages were charged. Nobody paid for a call's goroutines, buffers and metadata, and the limits on calls and on connections multiply.

**Fix.** A call is admitted for 16 KiB and its metadata before it gets a goroutine, or refused with `RESOURCE_EXHAUSTED`. Open calls have a budget of their own, so idle ones take nothing from requests. Half of it is kept for connections with few calls, and each connection can always have one ordinary call.

**Test.** `TestIdleCallsAreRefusedBeyondTheirBudget` in `internal/gateway/serve/accounting_test.go` fails without the fix. The original reproduction now holds.

**Cost.** With the default memory, a node has room for about 11,000 open calls on busy connections, and twice as many on quiet ones. A batching stream is one call.

**Review.** An independent review saw the test fail without the budget, and ran the reproduction again. It held, with a peak of 1.1 to 1.3 GB in a budget of 2 GiB.
