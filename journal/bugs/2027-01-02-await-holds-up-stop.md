# While a node stopped, one `Await` made a Go client's other calls hang and fail

**How it showed.** With one `Await` open, a node took 8 s to stop, and the client's publications through it ended as unknown.

**Cause.** Nothing ended a wait for an instance early, so the stream stayed open. Meanwhile it neither took nor refused new requests.

**Fix.** A draining stream refuses new requests with `UNAVAILABLE`, and such refusals do not keep it open. A node that stops answers every wait for an instance at once, on all three protocols: a read with `UNAVAILABLE`, and a start as unknown.

**Test.** `TestADrainingStreamRefusesNewRequestsAtOnce` in `internal/gateway/stream/stream_test.go` and `TestANodeThatStopsAnswersThoseWhoWaitForAnInstance` in `internal/node/restart_test.go` fail without the fix. The original reproduction now passes.

**Cost.** None.

**Review.** An independent review read the fix, ran its tests repeatedly under the race detector on two cores, and ran the reproduction again. All passed.
