# Telling the store of documents from its copies

**cloned-disk-passes is still open, and the marker's name still has the inode number.** This entry records a search for a rule that needs no such number.

## The problem

[The present rule](2027-01-10-documents.md#two-wrong-answers-that-a-check-found) accepts a clone of a disk. It would also refuse a shared folder whose inode number differs between machines, though no such file system was tried.

Until one of them is written, a clone and its original have the same content, so nothing that was stored earlier tells them apart.
A rule can let the first writer win, or ask other running nodes. Only the first kind notices a stale copy after all nodes have restarted,
and only if each acknowledged upload has left a trace outside the store.

## What was built, and reverted

In `6a7101c3`, each upload and each removal ends by writing a new marker, which a compare-and-swap in the catalog makes the current one. It deletes the inode numbers, and a move needs no operator.
Its test shows that the copy which is written first remains the store, and that the other answers 503 and forgets no removal.
That test replaced three, since a copy is no longer refused if it comes first. Only that package's tests ran.

`BenchmarkRenewals` in that commit ran three times, with 30 renewals for each writer, on a local folder of a busy machine. Its catalog is a stand-in that answers at once.

| Writers | Proposals for each renewal | Renewals a second, in all |
|---|---|---|
| 1 | 1.0 | 132 to 295 |
| 4 | 2.8 to 3.1 | 200 to 225 |
| 16 | 7.5 to 8.3 | 145 to 179 |

More writers add nothing. Besides, each upload needs the catalog and adds a change that every node keeps for ever, and one node on a fresh copy shuts out all the others.
A real node would also have to read the marker's id from the catalog, and not from its cache, before it says that an object is missing.

## What was only reasoned about

| Rule | What remains wrong |
|---|---|
| A starting node reads a fresh value that a running, proven node writes for it | After all have restarted, nobody is proven, and the first must be believed. It may have a stale plain copy, which the inode number refuses today. |
| A node must see fresh writes of a majority of the catalog's nodes | Documents need those nodes, the store is written while idle, and a rolling restart onto a stale copy passes. |
| The leader of the document's shard reads the new object before the commit | The uploader and the leader may both have the copy. |
| Each shard has a marker of its own, which a commit replaces by compare-and-swap | No wrong answer was found, and an upload needs no further group. But shards can settle on different copies, so each node answers 503 for some documents until an operator merges the folders. |

## What is left

The last rule is the one to build. RESERVE would return the shard's marker, and COMMIT and the forgetting of a discard would replace it. Both successors of a split would inherit it.
It needs a measurement of the contention within one shard, and a way to remove former markers.
With the first rule in front of it, a copy would be refused at once while any proven node runs, and the inode numbers could go without a loss.
No rule removes the bytes that a copy had when it was made, or is safe for a copy that was made file by file during uploads.
