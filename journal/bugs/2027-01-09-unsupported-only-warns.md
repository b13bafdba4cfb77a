# unsupported-only-warns: models that would run wrongly were accepted

**Found by.** A reading of the documents against the contract.

**How it showed.** `camunda.vars` was null, and an unsupported inbound connector never triggered, after only a warning.

**Cause.** Both were listed among what has no effect, although they change a run.

**Fix.** A new deployment is refused. The expression is judged by its syntax tree. Stored models still load.

**Test.** `TestWhatWouldRunWronglyIsRefusedButStillLoads` in `internal/model/bpmn`.

**Cost.** Such a file must be edited before it can be deployed again.
