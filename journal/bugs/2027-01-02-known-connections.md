# The connections of callers with a token take memory that the budget does not bound

**How it showed.** This is what remains of [strangers-connections](2027-01-02-strangers-connections.md). A gRPC connection takes 50 to 112 KiB, and a node with
`--memory 256MiB` holds 10,000 of them once each has made a call. On a node that needs no token, that is true of every caller.

**Cause.** Only `--max-connections` bounds them, and it does not follow `--memory`.

**Still open.** A bound on all connections was built, and was worse than the bug. It left a small node with 118 to 614 places on a port, so that long polls and idle connections of honest
clients kept out other clients and health probes. An operator with a small node and very many clients must lower `--max-connections`, beyond which connections are refused.

**Test.** `TestKnownCallersConnectionsAreBoundedByTheBudget` in `internal/node/memory_test.go` is expected to fail.

**Cost.** None.
