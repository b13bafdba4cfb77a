# A token from a plain variable was masked in results

**How it showed.** An independent check took a bearer token from a variable. Wherever the reply had that text, `***` was stored, which destroyed a URL.

**Cause.** Every credential was masked like a secret, although the instance holds this one in plain.

**Fix.** Such a credential is masked only in logs and incidents. Secrets, credentials that the model spells out, and what the connector derives from credentials, are masked as before.

**Test.** `TestATokenFromAVariableIsMaskedOnlyInMessages` in `internal/connect`.
