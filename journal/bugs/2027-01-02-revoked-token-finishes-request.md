# A request could take effect 30 s after its token was revoked

**How it showed.** A client sent the headers of a start, and the body 5 s after its token had been revoked. It got 504, and the instance was started. Any write would do, a deployment or an erasure too.

**Cause.** The token is checked when the headers arrive, and then each second. A failed check ended the request's context, which withheld the answer. But the check of the role looked only at the caller as first identified, and a write does not look at its context.

**Fix.** `api.Forbids` refuses a call whose credential has lapsed, and every request of every gateway passes it just before the engine. The HTTP gateway answers 401 if it has submitted nothing yet. A route of several steps still answers 504.

**Test.** `TestARequestWhoseTokenLapsesBeforeItsBodyIsCompleteHasNoEffect` in `internal/gateway/rest/lapse_test.go` fails without the fix. On three nodes, the same request now gets 401 and stores nothing.

**Cost.** A client whose token expires during a slow upload has to repeat the request.

**Review.** Every caller of `api.Forbids` was read. Each refuses before its request has stored anything, and an HTTP route that has submitted something answers 504. A console's session takes the same way as a header.
The fix had brought one fault. If a token lapsed while a batching stream was amid a batch, the rest could be answered with `UNAUTHENTICATED`. The Go client takes that as final, though it should repeat them with a new token. Such a stream now ends without sending them, and `TestAStreamWhoseTokenLapsesWithinABatchEndsWithoutRefusingTheRest` fails without that. The stock clients' login and the sign-in in a browser pass their tests.
Another independent review read that mend, saw its test fail without it and pass with the race detector, and found no fault.
