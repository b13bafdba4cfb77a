# A command ignored the request id in its variables

**How it showed.** An independent check ran `millrace start` twice with one `millraceRequestId`, and got two instances.

**Cause.** The command made up an id for the header, which comes before the variable.

**Fix.** The command and the Go client share one function that looks for the variable first. It has no cost.

**Test.** `TestAClientCommandTakesItsRequestIDFromTheVariables` in `cmd/millrace`.
