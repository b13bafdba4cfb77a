# An upload reaches a hidden instance

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

With `write:retail`, an upload whose `processInstanceKey` is of a hidden process gets 201, and one with a missing key 404.
Clerks, workers, `start:` and `publish:` got the same. `shard/documents/documents.go:153` checks only the tenant, although the command has the scope.
The fix is to check the scope there, with a clerk's tasks and a worker's jobs counting for their instance.

**Test.** The script `upload_reaches_hidden_instance.py` under `e2e/testdata/open` is expected to fail.
