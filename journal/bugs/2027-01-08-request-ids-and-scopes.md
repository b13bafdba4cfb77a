# Two requests under a used id get the wrong refusal

**How it showed.** The independent check found both. A job result, a cancellation or a sent message was repeated, and only one of the attempts named its tenant. The repeat got 422 instead of the first answer.
And a `worker:` token that reused an id with other content, after its job had ended, got 404 instead of 422. Neither stored anything.

**Cause.** A request's tenants are part of its fingerprint, so that no other tenant can get its answer. And an ended job no longer has the type by which a worker's token is judged.

**Fix.** A caller was judged by the job or the instance, and a request id outlasts both. So what is kept of an id now says whose it is (`internal/shard/instances/dedup.go`).
It belongs to its instance's tenant, which its row names once it has left the journal, and the fingerprint of a request to a key leaves the tenants out.
If the caller has a name, 20 bits of the fingerprint depend on that alone, and a caller that they match is told of the reuse. Storing the job's type would have made every step larger, and would not have helped clerks.

**Cost.** The default tenant's rows keep their size. A named caller's other content is taken for a repeat once in 2^43 times instead of once in 2^63. One pair of names in a million gets 422 instead of 404 for each other's ids, within one tenant.
An id that an earlier build has stored is still recognized by its former fingerprint, and so only with the tenants of its first attempt.

**Test.** `TestARepeatIsKnownWhetherOrNotItNamesItsTenant` in `internal/frontend` and `TestAnIDThatAWorkerReusesForAnEndedJobIsCalledThat` in `internal/shard/scope_test.go` failed before the fix. The tests after that one cover other tenants and earlier builds' rows.

**History.** `414a4ed3` withdrew this fix, because it gave other rows for a log of cluster version 2. It is back under version 3. The independent check of clients' recorded requests at `41c8fb7b` showed that the first case needs no tokens.
