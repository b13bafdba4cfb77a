# A stranger without a token killed a node with HTTP headers

**How it showed.** Requests with 13,000 short header lines, on 8,000 connections, took the node past 4 GiB.

**Cause.** Only the bytes of one request's headers were bounded. Parsed, such a request takes a megabyte, which no account paid for, and `net/http` kept it while it waited for the body.

**Fix.** A wrapper above TLS counts the lines as they are read, and answers 431 beyond about 200. It charges all headers to a pool of their own until their sender is authenticated or the request is over. When that pool is full, the connection that holds the most is closed. Two neighbours took a node to its heap limit in the same way, and are closed too: lines that `net/http` read ahead with an earlier request, and gRPC headers whose last frame never comes.

**Test.** `TestARequestWithTooManyHeaderLinesIsRefused` and `TestStrangersHeadersAreBoundedTogether` in `internal/gateway/serve/headers_test.go` fail without the fix, as does `TestUnfinishedHeadersOfCallsAreBoundedTogether` in `accounting_test.go`. The original reproduction now holds.

**Cost.** Each request counts its line ends. A request with over 200 header lines may be refused.

**Review.** The reproduction holds, but strangers who filled their pool could have a known gRPC client evicted for its next long headers. A connection that has shown a valid token now pays from its own account (`TestStrangersCannotHaveAKnownClientEvictedForItsLongHeaders`), and until then it has a read buffer of 1 KiB instead of 32. The other buffers of strangers' connections are the subject of [strangers-connections](2027-01-02-strangers-connections.md).
