# An older copy of the store of documents is accepted while its last writers are down

Date: 2027-01-10
Status: open

**How it shows.** Copy the store, upload through one node of three, kill all, and start the other two on the copy. They take uploads after 2 s, and answer 503 for that document.

**What is mended.** The writer used to be admitted by the others when it returned on the copy. It then replaced its sentinel without a word, and the document got 409 through every node.
It now stays refused, and its log says why. The document gets 503 until the original's files are copied in, and then reads whole. No node removes anything from the original.

**What remains.** If the writer is given up or loses its disk, no node knows of the upload. The document then gets a 409, which names an older copy as a possible cause, and the node logs an error.
Bytes that were removed from the original after the copy was made stay in the copy.

**Why no vote can end it.** Take a second run, in which the store is moved properly and nothing is uploaded after the copy. The two running nodes have the same store, catalog and sentinels in both runs, and the third is silent in both.
So they must refuse both or accept both, and a refusal would let one dead node stop all uploads after any restart of all.
Only the document's row tells the runs apart. It can be in any shard, so an admission would need every shard, or each upload would have to write to one place, as in
[the design that lost](../2027-01-10-copies-of-the-store.md#what-was-built-and-reverted). Either breaks P9, and neither could serve bytes that the store lacks.
