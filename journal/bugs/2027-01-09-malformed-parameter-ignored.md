# A malformed query parameter was ignored

**Found by** the independent check of the protocols at 41c8fb7b.

**How it showed.** `?version=1;` got the latest version.

**Cause.** `URL.Query` drops such a pair and its error.

**Fix.** Every route refuses a query that does not parse.

**Test.** `TestWhatWouldBeMisreadIsRefused` in `internal/gateway/rest`.

**Cost.** None.
