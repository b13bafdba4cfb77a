# An older copy of the store of documents is accepted while its last writers are down

Date: 2027-01-10
Status: open

**How it shows.** Copy the store, upload through one node of three, kill all, and start the other two on the copy. They take uploads after 2 s, and answer 503 for that document.

**What is mended.** The writer used to be admitted by the others when it returned on the copy. It then replaced its sentinel without a word, and the document got 409 through every node.
It now stays refused, and its log says why. The document gets 503 until the original's files are copied in, and then reads whole. No node removes anything from the original.

**What remains.** If the writer is given up or loses its disk, no node knows of the upload. The document then gets a 409, which names an older copy as a possible cause, and the node logs an error.
Bytes that were removed from the original after the copy was made stay in the copy.

**Why no vote on the present state can end it.** Take a second run, in which the store is moved properly and nothing is uploaded after the copy. The two running nodes have the same store, catalog and sentinels in both runs, and the third is silent in both.
So they must refuse both or accept both, and a refusal would let one dead node stop all uploads after any restart of all.
Only the document's row tells the runs apart, and it can be in any shard. To ask every shard, or to have each upload write to one place as in
[the design that lost](../2027-01-10-copies-of-the-store.md#what-was-built-and-reverted), would break P9.

**A design that was not built.** We first took that for a proof that no fix exists, and a review showed that it is none. The commit of an upload could carry the writer's sentinel,
and each voter could look for the latest ones that its own replicas know. That needs no further shard and no single place. Among three nodes, one of any two has that commit in its log.
Among more, the copy would still pass if all the nodes that have the commit were silent. Removals would need the same record.
It changes the log's rules. It would keep new uploads out of the older copy, but no design can serve bytes that the store lacks.
