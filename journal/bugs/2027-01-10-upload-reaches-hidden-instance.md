# An upload reaches a hidden instance

An independent check of `7db3989f` found this on real nodes. Its report follows, with the lines and script names of that time.

With `write:retail`, an upload whose `processInstanceKey` is of a hidden process gets 201, and one with a missing key 404.
Clerks, workers, `start:` and `publish:` got the same. `shard/documents/documents.go:153` checks only the tenant, although the command has the scope.
It proposed to check the scope there, with a clerk's tasks and a worker's jobs counting for their instance.

**Fix.** The shard attaches a document only if the scope has the instance's process, or one of its open jobs or user tasks. An instance that is wide enough to be paged is not searched: any worker counts while it has a job, and any clerk of its process while it has a task. So such a caller can still learn that a wide instance exists.

**Cost.** `publish:…` can no longer name an instance in an upload, nor can a worker whose job has ended.

**Test.** `TestADocumentIsAttachedOnlyToAnInstanceInWhichItsCallerHasWork` in `internal/node`.
