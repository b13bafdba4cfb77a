# Models were parsed on the apply loop with no meter, which made all timers half a minute late

**How it showed.** One count over 60 versions of a large model, one signal to instances of 200 large processes, or one signal that started the 350 processes of one file made another process's timers 18 to 35 s late.

**Cause.** A shard parsed a whole file for each of its processes whenever its cache missed, even to learn a definition's name, and no meter saw that. Parsing a subprocess was quadratic, and each start event's expression had a whole budget.

**Fix.** A deployment works out the excerpt of the file that each process needs, and what it costs to parse. A shard stores that apart from the definition, so names need no parsing. The meter charges for a model at its first use, and again once about a second of parsing has been charged for others. That rule lives in the rows, so it is the same on every replica. A node's shards share one cache. Searches, counts, the feed, pages of a journal, job activation and a view's rebuilding end their slice after 5 ms of parsing. An instance gets a snapshot at every second migration, so that loading it parses few models. The start events of a file share one budget. One parse cannot be divided, so a process or a DMN file that would take more than half a second is refused: twelve processes with 3.7 MiB of FEEL each stopped a cluster in spite of the meter.

Charging for every model in every entry was rejected, because a large model that is cached would then get one step in each entry.

**Test.** `TestAnEntryParsesOnlySoManyModels`, `TestAModelIsChargedOnceWhateverIsCached` and `TestLoadingAnInstanceDoesNotParseAllThatItWasMigratedFrom` in `internal/shard/model_test.go`, and `TestASliceOfAReadParsesFewModels` in `internal/view/cost_test.go`, each fail without their part of the fix. `internal/model/bpmn/excerpt_test.go` and `FuzzParse` hold the charge against what parsing allocates. All six original reproductions hold. The file with 100 costly timer start events is now refused.

**Cost.** The rows of a model and the catalog's record of a process have new formats. An entry reads one more row for each model that it uses. A replica with an empty cache may spend about a second in one entry on models that were paid for earlier. The history of an instance that has been migrated through more than about 20 MB of models is left out of searches, and reported as partial.

**Review.** An independent review compared every field of a process with what its excerpt gives, also for files with CDATA, prefixes, a DOCTYPE and shared messages, and under the fuzzer, and found no difference. The six reproductions held, the limit on a job activation has got a test, and that and the test of the refusal fail without their fixes. Twenty models near the limit still get a bystander's starts refused, which is models-outgrow-cache.
