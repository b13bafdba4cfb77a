# An erasure by data failed on all shards but the first

**Found by** an independent check, before any release had it.

**How it showed.** Of 200 erasing batch operations with a filter on a variable, eight at a time on three healthy nodes, one ended as `FAILED` and left its instances. Sixty in a row all completed.

**Cause.** One shard logs a new operation first, and the node reads the plan back from it for the others. If that shard had ended its part by then, it had redacted the plan, and a shard that gets a redacted plan fails its part.
Only a repeat of the request put the values back.

**Fix.** Both ways share `spreadKept`, which takes what the kept plan lacks from the request. The shard has compared their fingerprints by then.

**Test.** `TestAnErasureByDataReachesEveryShardHoweverSoonTheFirstIsDone`, which sends through a node with slow links.
