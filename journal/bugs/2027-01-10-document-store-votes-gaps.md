# A running node does not notice that its bucket is now a copy

**Found by** the project's own reading. A test reproduces it, and it is still open.

**How it shows.** One node's S3 endpoint comes to lead to a copy that has its latest sentinel. Its uploads are acknowledged and go there, and the other nodes answer 503 for them.

**Cause.** A bucket has no mount, and the copy has everything that the node itself has written or can read.

**What a fix needs.** Until another node writes, both stores give this node the same answers to any request. So only another node can tell them apart, and an upload is safe only
if one has seen its sentinel before it is acknowledged. Neither of these was built:

| Option | Why not |
|---|---|
| A second node reads each batch's sentinel | Every upload would depend on another node and its access to the store, and cost a round trip and a read more. |
| A node that uploads checks one shard's sentinels every few seconds | It ends the divergence only once another node has uploaded. The sound nodes would then lack this node's sentinel too, and all would refuse documents until an operator has merged the stores. |

**Test.** `TestACopyThatTakesThePlaceOfARunningNodesBucketIsRefused` in `internal/gateway/documents` is expected to fail.
