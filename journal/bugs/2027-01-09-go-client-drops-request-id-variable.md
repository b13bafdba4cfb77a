# The Go client ignored `millraceRequestId`

**Found by** the independent check of the clients at 41c8fb7b.

**How it showed.** Each repeat of a start made another instance.

**Cause.** The client always made up an id, which comes before the variable.

**Fix.** It takes the id from the variable if the request has none.

**Test.** `TestTheRequestIDMayBeAVariable` in `client`.

**Cost.** None.
