# A token of a withdrawn signing key stayed valid

**How it showed.** After the node had fetched the provider's new keys, a token of the old key that it had seen before still deployed a model.

**Cause.** Verified tokens were cached apart from the keys that had verified them. Keys were also fetched only for an unknown key, so a provider that publishes its next key in advance never caused a fetch.

**Fix.** The cache belongs to one set of keys, and is dropped with it (`internal/security/auth/keys.go`). The node now fetches the keys itself, because the library does not say when its own have changed, and does so once a minute too. Open calls are rechecked against the same cache.

**Test.** `TestATokenOfAWithdrawnKeyIsRefusedOnceTheKeysAreFetched` and `TestAWithdrawnKeyIsNoticedWithoutANewToken` in `internal/security/auth/guard_test.go` fail without the fix. The original reproduction now holds.

**Cost.** One request to the provider from each node each minute.

**Review.** An independent review saw the test fail with a cache that outlives its keys, and the reproduction holds. An answer of 200 without a list of keys, as a proxy may give, withdrew every key at the next fetch. It now counts as a failed fetch (`TestAnAnswerWithoutAListOfKeysWithdrawsNone`).
