# A message for a wait whose request is not acknowledged yet can be overtaken

**How it showed.** A start opened a message wait and created a job, and was held because the key's shard had not heard of the wait. The job's worker published the message, which was acknowledged at once. Its next message, with no time to live, expired before its own wait opened.

**Cause.** This is what remains of [timer-message-signal](2027-01-02-bug-timer-message-signal.md). The request that opens a wait is held until the mailbox knows, but a worker or a reader can learn of the wait sooner.

**Fix.** One rule replaces the analysis of timers and jobs: a publication asks every shard unless each process that can wait for its name has taken it (`internal/shard/message_horizon.go`).
So it no longer matters how a wait opened, or how the sender learnt of it. The leader lists the takers when it gives its reply, so a publication that they have all taken needs no further commit.

**Still open.** The receiving node and the key's shard each go by the deployments that they have heard of. If a partition has kept a process's first wait for a name from both, nobody asks.
The wait's own request is then unknown, as it is in every form of this bug. Two further rules were considered. If every publication asks, even one that is taken, then no message at all is acknowledged while any shard is down.
If a new process runs only once every shard has heard of it, then no model with a message can be put to use while any shard is down. Neither was built, because the harm seemed greater than this bug's.

**Test.** `TestAWorkersMessagesAreTakenAlthoughTheStartIsNotAcknowledged` and `TestAReadersMessagesAreTakenAlthoughTheResultIsNotAcknowledged` in `internal/testing/sim/horizon_test.go` fail without the fix.
`TestMessagesAreTakenAlthoughTheirShardHasNotHeardOfTheDeployment` is expected to fail.

**Cost.** A message that comes before its wait, in any model, takes three commits and a round instead of one commit, and [is unknown while any shard is down](2027-01-02-bug-early-message-needs-all-shards.md).
So does one whose name several processes wait for, unless all take it. Every shard keeps a row for each name that is waited for, and reads it for each publication. Commands have a new field.
