# A node never found keys that the provider had moved

**Found by** the independent check of the protocols at 41c8fb7b.

**How it showed.** After `jwks_uri` changed, a withdrawn key stayed valid and the new one got 503.

**Cause.** The provider's first description of itself was kept for good.

**Fix.** Each fetch of the keys first reads that description, which also renews the endpoints of the sign-in.

**Test.** `TestKeysAreFoundAfterTheyHaveMoved` in `internal/security/auth`.

**Cost.** A fetch is two requests instead of one.
