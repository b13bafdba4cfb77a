# An input collection that begins with `camunda` halted shards

**How it showed.** An independent check typed `=camunda.env.ports` for `=camunda.vars.env.ports`. Twelve starts halted all nine replicas, also after a restart.

**Cause.** A collection that is a plain path is read without FEEL. Only the way through FEEL gave the scope its runner, which the provided context `camunda` needs.

**Fix.** The runner makes the scope, so no caller can leave it out. The slip now raises an incident that names the missing member. Steps that did not panic are unchanged, so `millrace-v4` has the fix too. It has no cost.

**Test.** The scenario `provided_paths` in `internal/process`. `TestAClusterThatTheLastReleaseHasHaltedComesBackByAnUpgrade` in `e2e` halts `7db3989f` in this way, and upgrades it.
