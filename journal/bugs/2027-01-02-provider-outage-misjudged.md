# An outage of the OIDC provider gave the wrong status

**How it showed.** The provider's address answered 200 with a web page, as a proxy may. A genuine token of a new key got 401 instead of 503, so its client did not try again. While the provider answered 502, a token for another audience, and even one that was no JWT, got 503 instead of 401.

**Cause.** Any failed check was put down to an outage if the status of the last request to the provider had been an error, and to the token if not.

**Fix.** A token gets 503 if the fetch of the keys that it needed has failed, in whatever way. The flag for the last status is gone.

**Test.** `TestOnlyATokenWhoseKeyCannotBeFetchedGetsNoVerdict` in `internal/security/auth/guard_test.go` fails without the fix, in both ways.

**Cost.** The signature of a genuine token is checked twice on its first use, because the library does not pass on the cause of a failure.

**Review.** No fault was found by reading, and the test fails in both ways without the fix. A forged token still gets 503 during an outage, since only a fetch could tell it from one of a new key.
