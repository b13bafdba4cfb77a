# Some of an operator's orders were recorded under nobody's name

**How it showed.** Setting aside a command and rebuilding a view left no trace of who had asked, and accepting a loss of data and founding a cluster took the same way. With `--log-level warn` or `error`, neither did erasing an instance, steering a batch operation or draining a node. [The document](../../docs/security.md#who-did-what) says that a change is recorded under its actor.

**Cause.** The first four are not requests, so they passed by the code that writes the line `audit`. That line was an ordinary one of the level `info`.

**Fix.** The four write the line too, when the engine answers. It is handed to the log's handler without a check of the level.

**Test.** `TestAnOperatorsOrdersAreLoggedWithTheirActorAtAnyLevel` in `internal/node/audit_test.go` fails without the fix.

**Cost.** A few more lines in the log. `millrace init` causes one for each time that it asks.

**Review.** No fault was found by reading, and the test fails without the fix. The outcome `OK` of `found_cluster` says only that the node took the order; the line names the cluster once there is one.
