# A stranger without a token killed a node with HTTP headers

**How it showed.** Requests with 13,000 short header lines, on 8,000 connections, took the node past 4 GiB.

**Cause.** Only the bytes of one request's headers were bounded. Parsed, such a request takes a megabyte, which no account paid for, and `net/http` kept it while it waited for the body.

**Fix.** A wrapper above TLS counts the lines as they are read, and answers 431 beyond about 200. It charges all headers to a pool of their own until their sender is authenticated or the request is over. When that pool is full, the connection that holds the most is closed.

**Test.** `TestARequestWithTooManyHeaderLinesIsRefused` and `TestStrangersHeadersAreBoundedTogether` in `internal/gateway/serve/headers_test.go` fail without the fix. The original reproduction now holds.

**Cost.** Each request counts its line ends. A request with over 200 header lines may be refused.
