# A listener's `BPMNError` made its job come back for ever

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** The job was handled after every lease, and never had an incident.

**Cause.** The engine refuses the error with INVALID_STATE, which the worker took for a passing refusal.

**Fix.** The worker fails such a job. `millracetest` had a copy of that code, and now calls the same `Client.Report`.

**Test.** `TestAListenersBPMNErrorEndsInAnIncident` in `millracetest`.

**Cost.** In `millracetest`, a result that is refused as invalid leads to an incident, where it ended the test.
