# A busy OAuth endpoint used up the retries of its jobs

**How it showed.** An independent check had it answer 429 with `Retry-After` for 3 s, and all 50 jobs got incidents.

**Cause.** The header was dropped with the reply.

**Fix.** It counts as that of the service does. Jobs that begin together still fetch a token each.

**Test.** `TestABusyTokenEndpointUsesNoRetry` in `internal/connect`.
