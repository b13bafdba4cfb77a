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
`TestARequestToADeployedKeyHasOneIDWhetherOrNotItNamesItsTenant` in `internal/gateway` shows it. It costs a look-up in the node's cache of the catalog.

That fix at first lost the requests that the release had stored under a bare id, as an independent check showed with repeats across an upgrade. In another tenant than the default one, a migration
made a second operation, a suspension acted again and a deletion got 404. In the default one, a migration got 422 once there was a second tenant.
Those requests are now also looked for under the bare id (`internal/frontend/bare_ids.go`). That costs a field of the catalog's command, and one more read of all shards for such a batch operation.
`TestRequestsToDeployedKeysAreKnownAsRepeatsAfterAnUpgrade` in `e2e` shows it.

Any other batch operation has its tenants as a part of its filter. With other tenants it is another request, and ids of different tenants must not meet, so it stays a second operation.
