# Strangers could fill a node's log with failed handshakes

**How it showed.** 12,000 callers without a token kept connecting to the HTTP port of a node with TLS, and finished no handshake. In two floods of about 10 s each, the node logged 49,402 warnings, which took 6 MB.

**Cause.** Each failed handshake was logged.

**Fix.** After the first twenty, a node logs at most one a second.

**Test.** `TestFailedHandshakesDoNotFillTheLog` in `internal/gateway/serve/listener_test.go` fails without the limit. The same floods now leave 39 warnings.

**Cost.** During a flood, the log may not name a client whose certificates are wrong.

**Review.** Nobody else has attacked this fix.
