# A repeat gets 422 if only one attempt names its tenant

**Found by.** The independent check of clients' recorded requests at 41c8fb7b.

**How it showed.** A job's result, a cancellation or a sent message was repeated, and did not get the first answer.

**Cause.** The tenants of a request were a part of its fingerprint.

**Fix.** A request to a key leaves them out, and the kept id names its tenant. [The earlier entry](2027-01-08-request-ids-and-scopes.md) has the details.

**Test.** `TestARepeatIsKnownWhetherOrNotItNamesItsTenant` in `internal/frontend/fingerprint_test.go`.

**Cost.** An id from an earlier build is recognized only with the tenants of its first attempt.
