# A message for a wait whose request is not acknowledged yet can be overtaken

**How it showed.** A start opened a message wait and created a job, and was held because the key's shard had not heard of the wait. The job's worker published the message, which was acknowledged at once. Its next message, with no time to live, expired before its own wait opened.

**Cause.** This is what remains of [timer-message-signal](2027-01-02-bug-timer-message-signal.md). The request that opens a wait is held until the mailbox knows, but a worker or a reader can learn of the wait sooner.

**Fix.** A wait that is attached to a job, or opens on a path parallel to one, counts like one that a timer opens (`internal/model/bpmn/beside_jobs.go`). A publication of its name asks every shard unless it is taken.

**Still open.** A sender can still know of a wait before its mailbox does if it reads the journal, sees a batch operation end, or works for another instance or for a path that did not fork from the wait's.
Nobody asks for the waits of a deployment that has reached neither the receiving node nor the key's shard, and the analysis does not follow an instance that is migrated to another process out to its caller or its key.
Asking every shard for every message name covers all of these. It was built and withdrawn, because [every early message then gets 504](2027-01-02-bug-early-message-needs-all-shards.md) while any one shard is down, in every model.

**Test.** `TestAWorkersMessagesAreTakenAlthoughTheStartIsNotAcknowledged` in `internal/testing/sim/horizon_test.go` fails without the fix. `TestAReadersMessagesAreTakenAlthoughTheResultIsNotAcknowledged` is expected to fail.

**Cost.** Publications of these names cost what those behind a timer do: more commits, and 504 while any shard is down if nobody takes them. A deployment has a new field.
