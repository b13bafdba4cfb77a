# A stranger kept everybody from signing in to the console

**How it showed.** A hundred renewals a second with a made-up cookie made three quarters of honest renewals fail, which signs people out.

**Cause.** One allowance of 20 a second served all callers and both routes.

**Fix.** Each address has an allowance for each route. A browser that shows a token which the provider has signed, even an expired one, has its own, so renewals also go on behind a proxy that gives everybody one address.

**Test.** `TestAStrangerSpendsOnlyItsOwnAllowance` in `internal/security/auth/sign_in_pace_test.go` fails without the fix. The original reproduction now holds.

**Cost.** The provider can get 200 requests a second from strangers through each node, instead of 20. A stranger who shares an address with a person, or has ten addresses, can still delay that person's first sign-in, since nothing tells the two apart. That breaks no promise, because the contract bounds no sign-in.

**Review.** An independent review read the fix and ran the reproduction again, which held.
