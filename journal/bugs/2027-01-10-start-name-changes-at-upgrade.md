# A start event whose name changed at the upgrade halted its shard

**Found by** reading what is evaluated when a stored model is parsed, after the [patterns changed](../2027-01-10-java-patterns.md). No release has it.

**How it showed.** `a46fcb10` deployed a message start named `=replace("a", "(?P<n>a)", "go")`. After the upgrade, the message `go` halted its shard with a nil pointer,
and so did a signal. With `=replace("gÄ", "ä", "o", "i")` beside a start named `gÄ`, the model no longer parsed, and the node never became ready.

**Cause.** The catalog keeps the names of the deployment, but each parse computes them again. The rest of a parse only compiles: DMN and connectors evaluate nothing,
and the parsers of dates and zones have only grown.

**Fix.** No result of such an evaluation refuses a stored model, whether it is missing, the same as another, or over the budget of steps. A name that no start event has
belongs to a computed one. Logging the names with the model was weighed, but the shards of `a46fcb10` already hold models without them.

**What is left.** The journal leaves out a name that the model gives, so an instance that such an event started before the upgrade shows the new name, or none.
If a process has several computed names that changed or could have, the first of those events takes the old names.

**Test.** `TestAStoredModelStartsByTheNamesThatItWasDeployedWith`.
