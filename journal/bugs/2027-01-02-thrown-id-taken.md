# A client's signal id could suppress a signal that an instance throws

**How it showed.** A client broadcast under the id `~KEY.VERSION`. When that instance later threw a signal of the same name at that version, nobody got it.

**Cause.** A thrown signal's request id is its place in the journal, and clients could use the same ids.

**Fix.** The gateway, which all three protocols pass, refuses a signal whose id has that form.

**Test.** `TestAClientCannotTakeTheIDOfAThrownSignal` in `internal/gateway/gateway_test.go`, which fails without the fix. In the original
reproduction the client now gets 400, and the listener gets the thrown signal.

**Cost.** One form of id is closed to clients' signals.

**Review.** An independent review read the fix, and ran the original reproduction again, which holds.
