# An id that is reused for an erased instance gets 404

**How it showed.** The [promise check](../runs/2027-01-08-promise-check.md) ran in a tenant, and sent other content under a request id that it had used before the instance was erased.
The answer was 404, where the contract says 422. Nothing was stored, and a true repeat still got its first answer.

**Cause.** Erasure keeps the request ids, but not the instance's process, and so not its tenant. A 422 could therefore tell another tenant that the key once existed.
This applies to every token that does not reach all tenants.

**Fix.** The kept ids [name their tenant](2027-01-08-request-ids-and-scopes.md). That also mends the same answer for an instance whose retention has ended within the dedup window.

**Test.** `TestAnIDThatIsReusedForAnErasedInstanceIsCalledThatInATenant` in `internal/shard/scope_test.go` failed before the fix.
