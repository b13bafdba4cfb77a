# A migration of only the active elements dropped a refund

**How it showed.** The documents warned that a completed activity without a mapping could no longer be compensated. Only the console avoided that, by sending the node's proposal.
That named the whole model, so a model that needed over 1,000 mappings could no longer be migrated there.

**Fix.** The migration itself runs the proposer. It always takes the proposed compensations, and with `mapUnchanged` the rest. It is refused if a completed activity would still lose its handler, unless the boundary event is mapped to an empty target.
An implied mapping is written to the journal only when the instance needs it, so the fold has no new rule, and a model of 1,200 elements costs that instance four mappings.

**Options that lost.** Having the command line fetch the proposal would have left the stock clients unsafe. Mapping everything by default would have broken the documented way to restart a timer, which is to leave it unmapped.
A higher limit on mappings would have made each shard write the whole plan with every slice of a batch.

**Tests.** `internal/process/migration_defaults_test.go`, and the large model in `console/test/migrate.spec.ts`.
