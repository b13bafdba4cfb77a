# A repeat gets 422 if only one attempt names its tenant

**Found by.** The independent check of clients' recorded requests at 41c8fb7b.

**How it showed.** A job's result, a cancellation or a sent message was repeated, and did not get the first answer.

**Cause.** The tenants of a request were a part of its fingerprint.

**Fix.** A request to a key leaves them out, and the kept id names its tenant. [The earlier entry](2027-01-08-request-ids-and-scopes.md) has the details.

**Test.** `TestARepeatIsKnownWhetherOrNotItNamesItsTenant` in `internal/frontend/fingerprint_test.go`.

**Cost.** An id from an earlier build is recognized only with the tenants of its first attempt.

## Requests that name a deployed key

An independent reading of `7db3989f` asked which requests could still act twice. Any with a name, and any in one tenant, has its tenant resolved before its id is qualified.
But a caller that reaches all tenants and names none passed the guard by. So its deletion, its suspension of a definition by key and its batch migration had a bare id, and a repeat that named the definition's tenant had a qualified one.

Those now always take their tenant from the key, as an evaluation of conditions did. A batch migration thereby selects only the instances of its target's tenant, as its preview does, and no others could be migrated.
`TestARequestToADeployedKeyHasOneIDWhetherOrNotItNamesItsTenant` in `internal/gateway` shows it. It costs a look-up in the node's cache of the catalog. Such a request in another tenant than the default one is not recognised if it is repeated across the upgrade.

Any other batch operation has its tenants as a part of its filter. With other tenants it is another request, and ids of different tenants must not meet, so it stays a second operation.
