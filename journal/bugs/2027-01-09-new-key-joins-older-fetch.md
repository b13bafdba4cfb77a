# A token of a new key got 401

**Found by** the independent check of the protocols at 41c8fb7b.

**How it showed.** A valid token was refused if it came while an earlier fetch of the keys was under way.

**Cause.** The check joined that fetch, and took its result as proof.

**Fix.** A token is refused only after a fetch that began after it came.

**Test.** `TestANewKeyIsNotJudgedByAnOlderFetch` in `internal/security/auth`.

**Cost.** None.
