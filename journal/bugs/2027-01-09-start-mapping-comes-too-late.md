# start-mapping-comes-too-late: event subprocesses waited before the start event had mapped

**Found by.** The independent check of the interpreter at `41c8fb7b`.

**How it showed.** An event subprocess waited under the correlation key from before the start event's output mapping, and missed its message. Without an earlier value, every instance got an incident.

**Cause.** The waits were opened before the start event was left, and in an embedded subprocess before it was activated.

**Fix.** The start event's outputs and its scope's waits are staged together, so the waits see the outputs, and a failure writes neither. The mappings run once, which matters for `uuid()`. An incident there counts as one of entering, so a stored incident of leaving still means that the waits are open. An event subprocess's inputs are withdrawn before such an incident.

**Test.** `TestScenarios/start_mappings` in `internal/process`.

**Cost.** In an embedded subprocess, the incident of such a wait is now at the start event, and not at the subprocess.
