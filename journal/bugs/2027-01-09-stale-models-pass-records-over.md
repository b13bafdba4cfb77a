# A copy that was cut off dropped records by its old models

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** A connect that is cut off from the nodes goes on dropping records by its old models, although a version that wants them has been deployed.

**Cause.** A record without writes needed no node.

**Fix.** Each batch and each call waits for a read of the deployments that began after it arrived.

**Test.** `TestNoCallIsJudgedByModelsThatMayBeStale`.

**Cost.** A round trip, and no intake while the catalog is down.
