# A stored upload was reported as refused

**How it showed.** An independent check repeated one under `client.InDoubt` while its shard had no quorum.

**Cause.** `Documents` neither read that context nor remembered its own unknown outcomes.

**Fix.** It keeps the same set of ids as a `Client`.

**Test.** `TestAnUploadInDoubtIsNeverRefused` in `client`.
