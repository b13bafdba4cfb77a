# Strangers could fill a node's log with failed handshakes

**How it showed.** 12,000 callers without a token kept connecting to the HTTP port of a node with TLS, and finished no handshake. In two floods of about 10 s each, the node logged 49,402 warnings, which took 6 MB.

**Cause.** Each failed handshake was logged.

**Fix.** After the first twenty, a node logs at most one a second, with the first 200 characters of the error.

**Test.** `TestFailedHandshakesDoNotFillTheLog` in `internal/gateway/serve/listener_test.go` fails without the limit. The same floods now leave 39 warnings.

**Cost.** During a flood, the log may not name a client whose certificates are wrong.

**Review.** An independent review saw the test fail without the limit, and read the gateways and the peers' port for other lines that a stranger can cause. There is none above the debug level that is not limited.
But a greeting with 4,000 cipher suites made a line of 20 KB, which is 1.7 GB a day. The error is now cut short, and `TestAFailedHandshakeIsLoggedInAShortLine` fails without that.
Another independent review saw that test fail without the cut, and sent greetings with long lists of suites, versions and protocols, a long server name, and junk. The protocols' names held line breaks, binary bytes, wide characters and format verbs.
Each made one line, of at most 725 bytes, as text and as JSON.
