# A sign-out leaves the refresh token valid

**Found by.** An independent check of 7db3989f. A copy of the cookies renewed the session at two kinds of provider.

**Cause.** The revocation sent Basic together with a `client_id`, and tried nothing else.

**Fix.** Every request of the client's goes through `inEitherStyle`. [A sign-out does not depend on the provider](../2027-01-10-sign-outs-hold.md).

**Cost.** A second request at providers that refuse the first style.

**Test.** `TestARefreshTokenIsRevokedInTheStyleThatTheProviderTakes`.
