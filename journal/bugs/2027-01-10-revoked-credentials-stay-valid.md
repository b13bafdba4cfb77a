# Revoked tokens, certificates and sign-ins stayed valid

**How it showed.** The manual admitted it. A node that could not read its file of tokens or reach its issuer went on with what it had, for good. Certificates could not be revoked, and a copy of a cookie outlived the sign-out.

**Cause and fix.** See [what the manual admitted](../2027-01-10-admitted-by-default.md#sources-that-cannot-be-read).

**Test.** `revocation_test.go` in `internal/security/auth`, `internal/security/certs` and `internal/transport/tcp`, and `TestSigningOutEndsTheTokenOnEveryNode` in `e2e`.
