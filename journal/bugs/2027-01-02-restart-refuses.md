# A restarted node refused calls for a moment, where a rolling restart is promised to show no error

**How it showed.** In twelve restarts, a gRPC client got "this node has not joined a cluster yet" for a few calls.

**Cause.** The node serves clients at once, and knows that it is a member only when its control loop has opened its replicas.

**Fix.** Requests wait for that first task of the loop, until 5 s after the start at most. A node that is no member still refuses at once, and `/healthz` is not held.

**Test.** `TestARestartedNodeHoldsRequestsWhileItOpensItsReplicas` in `internal/node/restart_test.go` holds up the opening of the log, and gets 503 without the fix. The finding had no script.

**Cost.** A node that takes over 5 s to open its replicas refuses calls after that, so that their clients go elsewhere.

**Review.** An independent review read the fix, and saw the test fail without it. The wait blocks only the goroutine of the client that asks. Another independent review restarted real nodes 24 times, by signal, by kill and without the log's mark, while seven kinds of request were sent to the node concerned. All 10,000 answers were 200.
