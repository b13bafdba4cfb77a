# An outage of the OIDC provider held up gRPC connections

**Found by** the independent check of the protocols at 41c8fb7b.

**How it showed.** A node read one call a second, and stored calls long after their deadlines.

**Cause.** Each call waited for the provider on the connection's only reader.

**Fix.** The reader waits at most a second at a time, and a twentieth of its time in all. Otherwise a token that needs the provider gets UNAVAILABLE at once, and the fetch goes on behind it.

**Test.** `TestAConnectionSpendsLittleOfItsTimeWaitingForAProvider` in `internal/gateway/rpc`.

**Cost.** With a slow provider, or many forged tokens, an unknown key's gRPC calls get UNAVAILABLE instead of a verdict.
