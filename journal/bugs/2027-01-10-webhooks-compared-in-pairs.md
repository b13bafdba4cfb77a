# A model's webhooks were compared in pairs

**What happened.** Each reading of a model compared every webhook with all earlier ones. With a thousand, that was half of a deployment's time.
Under the race detector on a busy machine, the deployment outlasted the Go client's 10 s for an attempt. The node read each repeat in turn,
so `TestTooManyConditionsToCompareAreRefused` took over ten minutes.

**Fix.** For each webhook id, only the first webhook and the first that differs from it are kept for comparison. The findings are the same.

**Cost.** Under the race detector that test took 9.5 s, where it had not ended in 45 s. Each is one run. The main job has no webhooks.

**Test.** `internal/model/bpmn/connectors_test.go` has the refusal. No test fails by the time alone, and no independent check has seen the fix.
A node still reads a deployment whose attempt has been given up.
