# A cut deployment was accepted

**Found by** the independent check of the protocols at 41c8fb7b.

**How it showed.** A body that ended in a part's headers deployed the earlier files.

**Cause.** mime/multipart returns `io.EOF` for that too.

**Fix.** The body must have its closing boundary.

**Test.** `TestWhatWouldBeMisreadIsRefused` in `internal/gateway/rest`.

**Cost.** The body is read whole before it is parsed.
