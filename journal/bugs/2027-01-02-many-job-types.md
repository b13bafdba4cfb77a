# A process with many job types starved other workers, and kept a new leader from serving

**How it showed.** With 320,000 computed types, 7 of 20 other workers waited in vain. With 1,860,000, timers were over 27 s late after a node had died.

**Cause.** Every type with a job had state on its leader and in its node's dispatcher, which then had no room to pass demand on. A new leader sought each type before it did anything else.

**Fix.** A leader offers at most 1,024 types of its own accord. If it has more, its node tells it for which types workers wait, and it offers those too (`shardhost/job_types.go`).

**Test.** `TestALeaderKeepsTrackOfOnlySoManyJobTypes` in `internal/shardhost` fails without the bound, and `TestAWorkerGetsItsJobBesideVeryManyJobTypes` in the simulation fails if the node does not tell. Both original reproductions hold.

**Cost.** On such a shard, the first job of a type reaches its worker about 0.1 s later, and the report of queues covers only the types that are offered.

**Review.** An independent review let a worker wait for a type that was left out through pauses of over a minute, deaths of leaders and splits, and it always got its jobs. A node whose shards offered 65,536 types in all still heard of no new worker, so offered types no longer count towards that bound (`TestANodeHearsOfWorkersHoweverManyTypesItsShardsOffer`).
