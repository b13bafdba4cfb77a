# A migrated job got the secrets of the target version

**Found by** an independent check of `7db3989f`.

**How it showed.** After a secret was renamed, the worker got the text `camunda.secrets.OLD`. A caller's text that spelled the new name became that secret.

**Cause.** A job keeps its inputs through a migration, but the places of their secrets were taken from its present element.

**Fix.** A token that has written its inputs keeps the shape of their mappings, if a migration changes that (`internal/process/state_former_inputs.go`). Refusing such migrations would have needed no state, but would have stopped every instance at a task to which a new version adds a credential.

**Cost.** Such a token has one more part in its snapshot. A token that an earlier release has migrated gets it only if no snapshot has been taken since.

**Test.** `TestAMigratedJobHasTheSecretsOfTheMappingsThatWereEvaluated` and the next test in `internal/process`.
