# A claim such as `AUD` overrode `aud`

**Found by** trying the [leads on security](../runs/2027-01-09-leads-on-security.md).

**How it showed.** A signed token that had expired, or was for another audience or issuer, got 200 if `Exp`, `AUD` or `ISS` followed. That matters where people can name claims.

**Cause.** The verifier decodes with `encoding/json`, which ignores case.

**Fix.** A token is refused if such a claim differs from the registered one.

**Test.** `TestOIDCTokens`.

**Cost.** None.
