# Instances of more large models than the cache holds got another process's starts refused

**How it showed.** Twenty processes had 1 MB of FEEL each, which is near the limit. One signal to 156 of their instances was not complete after 30 s on three one-core nodes. Meanwhile a third of another process's starts were refused.

**Cause.** This is what remained of model-parsing-unmetered. The parsed models do not fit in the node's cache, and deliveries go by instance, so nearly each one parses a model again. That held the apply loop for up to half a second, and a start is refused once its queue is 200 ms old.

**Fix.** A batch of timers or deliveries stops before a costly model that is not paid for. The leader parses it on a loop of its own, and says so in the next batch, which is then not charged (`internal/shard/model_ahead.go`, `internal/shardhost/parse_queue.go`). Where a batch stops follows from the rows alone.

**Second fix.** A request or an envelope stops likewise, before it has done anything, at the model that it starts or that its instance has. Leaving the repeat to the sender could fail for ever, because other models
can displace the payment first. So the leader keeps the command, parses the model, and logs the command again with the model's key. Such a command does not stop again. A read waits for the same parser (`internal/shardhost/parse_waiters.go`).
In the simulation, a bystander had 20 starts refused beside requests to 60 costly models, 44 beside their starts, and 4 beside one message for them all. It now has none in each case
(`TestRequestsToTheInstancesOfManyCostlyModels` and the two tests like it, and `TestAReadLeavesItsCostlyModelToTheParser`). Such a command costs one more commit. A leader keeps about 2 MiB of them, and has further ones repeated.

**Still open.** Only the first model of a command is known beforehand. A step that calls a costly process or decision still parses it on the apply loop, as does one that moves another member of its family or a migrated instance.
A step cannot be undone, so that needs a pause before each use of a model. Deliveries still go by instance, so a signal to models that do not fit in the cache is late, and holds up other signals on its shard.
`TestCallsOfManyCostlyModels` in `internal/testing/sim/load_test.go` has 12 starts refused, and is expected to fail.

**Test.** `TestASignalToTheInstancesOfManyCostlyModels` in the same file, and `TestBatchesLeaveCostlyModelsToTheLeaderWhateverIsCached` in `internal/shard/model_test.go`, fail without the fix.
With twenty such processes on real nodes, none of the other process's starts is refused any more, and the signal reached its 142 instances within 10 s.

**Cost.** One more commit for each such parse. On a shard that has a costly model, and has paid for a second of parsing, a delivery reads its instance's row twice. A replica that replays an entry can spend one more second on models. Two records have new fields.

**Review.** An independent review found that the fix could stop paused instances for good. A batch stopped at each of its versions, even one with no timer due, so with more costly versions than stay paid for it never reached the pauses. It now stops only before work that is due (`TestPausedInstancesOfManyCostlyVersionsGoOn`).
A third ran 24 costly versions in the simulation, with timers, long paths and restarts. Paused instances still stood for minutes where the timers of other versions never caught up. A flow's count of batches began anew after
each parse, so their turn did not come, and one turn would only have found their model unparsed. They now go first in two of every eight batches that bring a model (`TestPausedInstancesGoOnBesideTheTimersOfManyCostlyVersions`). They are slow, but move.
A fourth put the paused instances into three versions, the oldest, a middle one and the newest, beside 16 ticking ones, and rebooted a node while they ran. All three had completed at the first look, 30 s after the reboot. That test fails without the turn.
The independent check of the second fix at aaa05cfd found nothing lost, doubled or reordered on real nodes, also under kills. At the first use of 70 costly models, 11 of a bystander's 73 starts were still refused, against 13 of 74 before. The cause of that was not looked for.
