# Two requests under a used id get the wrong refusal

**How it showed.** The independent check found both. A job result, a cancellation or a sent message was repeated, and only one of the attempts named its tenant. The repeat got 422 instead of the first answer.
And a `worker:` token that reused an id with other content, after its job had ended, got 404 instead of 422. Neither stored anything.

**Cause.** A request's tenants are part of its fingerprint, so that no other tenant can get its answer. And an ended job no longer has the type by which a worker's token is judged.

**Still open.** The kept ids would have to name their tenant and their job's type.

**Test.** `TestARepeatIsKnownWhetherOrNotItNamesItsTenant` in `internal/frontend` and `TestAnIDThatAWorkerReusesForAnEndedJobIsCalledThat` in `internal/shard` are expected to fail.
