# A message for a wait whose request is not acknowledged yet can be overtaken

**How it showed.** A start opened a message wait and created a job, and was held because the key's shard had not heard of the wait. The job's worker published the message, which was acknowledged at once. Its next message, with no time to live, expired before its own wait opened.

**Cause.** This is what remains of [timer-message-signal](2027-01-02-bug-timer-message-signal.md). The request that opens a wait is held until the mailbox knows, but a worker or a reader can learn of the wait sooner.

**Still open.** Asking every shard for every message name was built, and passed the test. It was withdrawn, because every message that comes before its wait then gets 504 while any one shard of the cluster is down, in every model.
That breaks P9 for all users, in return for a case in which the sender acts on a request that nobody has been told is done.
Holding a job back until its instance's waits are known to their mailboxes has not been tried. It would cover workers but not readers, and would stop those jobs while the key's shard is down.

**Test.** `TestAWorkersMessagesAreTakenAlthoughTheStartIsNotAcknowledged` in `internal/testing/sim/horizon_test.go` is expected to fail.

**Cost.** None.
