# The Go worker mishandled a huge error and a pointer

**How it showed.** In an independent check, an error text of 20 MiB used no retry, so its job came back for ever. A `*CompleteJobRequest` was stored as variables.

**Cause.** The text was too large to be sent, and only the value was recognised.

**Fix.** The client cuts the text with the function that the node uses, and takes the pointer too.

**Test.** `TestAReportTakesAPointerAndCutsALongError` in `client`.
