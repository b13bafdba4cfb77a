# A panic in a gRPC handler ended the node

**Found by** a review of the panics.

**How it showed.** No input is known to cause one. A planted panic ended the process over gRPC, and only its connection over HTTP.

**Cause.** The gRPC server recovered nowhere.

**Fix.** `rpc.Contain` surrounds authentication, decoding, submission, rendering, handlers and the goroutines that those start. It logs the panic and closes the connection. Ending only the call would leave on the connection's account whatever the code had charged.

**Cost.** The other calls of that connection end too, and their writes get `ABORTED`.

**Test.** `TestAPanicInACallEndsOnlyItsConnection` and `TestAPanicInARequestEndsOnlyItsConnection`.
