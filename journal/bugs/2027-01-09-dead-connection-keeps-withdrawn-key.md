# A silent connection to the OIDC provider kept a withdrawn key valid

**Found by** the independent check of the protocols at 41c8fb7b.

**How it showed.** After one connection went silent, a node accepted a withdrawn key for as long as it was watched, and answered 503 to the new key.

**Cause.** A timeout resets only an HTTP/2 stream, so the connection stayed in the pool and carried every later fetch.

**Fix.** Every request to a provider has its own connection: for keys, for the console's sign-in, and for the tokens of commands.

**Test.** `TestASilentConnectionKeepsNoKeyValid` in `internal/security/auth`.

**Cost.** A handshake for each request to the provider.
