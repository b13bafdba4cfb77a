# A restored catalog did not recognize repeats

**Found by** the independent check of the operator's tools at 41c8fb7b.

**How it showed.** The repeat of a suspension suspended a resumed process again, and those of a deletion and of a new tenant got 404 and 409.

**Cause.** The answers were only in the catalog's rows, and a backup has only its changes.

**Fix.** Each change carries its answer, and those of the requests before it that changed nothing; see `cluster/catalog/answers.go`. So they also come back with the changes that a recovered catalog logs again.

**Test.** `TestARestoredCatalogRecognizesRepeats` in `internal/testing/sim`.

**Cost.** Every node keeps these answers with its catalog. A deployment that changes nothing adds about the length of its id.

**Left.** Requests from before cluster version 3 are still forgotten by a restore.
