# A process got a share of its shard for each of its versions

**How it showed.** A storm on 60 versions made another process's timers 25 s late, against 2 s with one version.

**Cause.** Flows and accounts were named by definition.

**Fix.** The flows of timers and of requests to instances, and the accounts of starts, go by the process's id. One batch serves the due queues of all versions, oldest first. Starts still queue by definition, because a start's attempts must stay in one queue.

**Test.** `TestTheVersionsOfAProcessHaveOneShare` in `internal/shardhost/timer_scheduler_test.go` fails without the fix. In the reproduction, the other process is now 1.5 s late.

**Cost.** The `Work` command has a new field. Late timers of an old version now refuse the starts of the new one too.

**Review.** An independent review read the fix and ran the reproduction again. The other process was 1.0 s late.
