# The node's servers took some input that the libraries refuse

**Found by** sending the same bytes to them and to grpc-go, and by reading the parser of HTTP beside net/http's.

**How it showed.** gRPC served calls with invalid names or values of headers, with misplaced or doubled pseudo-headers, with `connection`, with an empty
or zero timeout, and with an unknown flag of compression. HTTP took trailers with a bare line feed or control characters, which a proxy may frame differently.

**Cause.** Only the fields that the node uses were looked at.

**Fix.** All of those are refused. A zero timeout gets DEADLINE_EXCEEDED and stores nothing.

**Test.** `TestTheSameFramesGetTheSameAnswersAsFromGRPCGo`, `TestTheSameBytesGetTheSameAnswersAsFromNetHTTP` and `TestAnAmbiguousRequestEndsItsConnection`.
The first two have fuzz targets. No valid input was answered differently, so the node keeps its servers. It still differs on purpose: it passes over empty lines
before an HTTP request, refuses more that is ambiguous, never compresses a reply, and gives a status where grpc-go resets a stream.

**Cost.** Each header of a gRPC call but the token is scanned once more. That was not measured.
