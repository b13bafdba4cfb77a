# Telling the store of documents from its copies

**cloned-disk-passes is ended, and the inode numbers are gone.** The nodes now vote on a store. This entry has the first attempt, which lost, and then that rule.

## The problem

[The former rule](2027-01-10-documents.md#two-wrong-answers-that-a-check-found) accepted a clone of a disk. It would also refuse a shared folder whose inode number differs between machines, though no such file system was tried.

Until one of them is written, a clone and its original have the same content, so nothing that was stored earlier tells them apart.
A rule can let the first writer win, or ask other running nodes. Only the first kind notices a stale copy after all nodes have restarted,
and only if each acknowledged upload has left a trace outside the store.

## What was built, and reverted

In the commit "Try a marker that each use of the store of documents replaces, in place of its location", each upload and each removal ends by writing a new marker, which a compare-and-swap in the catalog makes the current one. It deletes the inode numbers, and a move needs no operator.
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

The last rule looked like the one to build, and that was a wrong guess. It lets a clone win by writing first, so the original answers 503 for an acknowledged upload, which the test of the
known issue forbids. Its compare-and-swap would queue a shard's uploads. And a backup would name markers that the live cluster has removed since. It was not built.

## The rule that stands

It joins the first two rules of that table, and closes their gap with a trace that each node keeps on its own disk. The log's entries are unchanged.

| Part | What it ends |
|---|---|
| A starting node writes a new marker, and the others look for it. A node whose store is admitted decides. | A clone beside running nodes. Such a start writes nothing to the catalog. |
| Without such a node, most must answer and none may object. The catalog then names the new marker. | A disagreement after a restart of all, and the former store after a move. |
| Before it acknowledges a change, a node replaces its sentinel, an empty object whose name it saves on its own disk. | An older copy on all nodes, also after a rolling restart. |
| A node holds its folder open, and needs a new admission if the path leads elsewhere. | A copy that is mounted under a running node. |
| A node says that an object is missing only if all others answer, and none has written to another store. | A 409 while the node with the newer store is away. |

An ordinary upload asks no other node and no further shard. Concurrent uploads of one node share a sentinel. A move needs no step besides the copy.
Each of six conditions in the code was taken out in turn, and a test of `internal/gateway/documents` failed each time.
`e2e/documents_copies_test.go` has real nodes, with a folder and with S3: a rolling restart onto a copy, a move while a node is down, and a promoted standby.
The restore is in `e2e/documents_test.go`. No network file system and no cloned block device was tried.

### The cost

Three nodes and a Python client shared four cores of a machine whose load was 30 to 50. The files had 20 kB, and the store was a local folder. The builds alternated, without the profile.
No upload failed, and every fifth was read back.

| | Inode numbers | Votes and sentinels |
|---|---|---|
| One writer, median in ms | 9.0, 16.3, 11.7 | 19.3, 13.4, 18.5 |
| 48 writers, uploads a second | 808, 728, 669 | 543, 493, 410 |
| 48 writers, p99 in ms | 102, 130, 139 | 175, 242, 221 |

So small uploads lose a third of their rate. The sentinel adds four syncs to each batch, or a PUT and a DELETE in S3, and each check reads one more object. No profile was taken, and S3 was not timed.
A sentinel that is written only every few seconds would cost little, but would miss the last uploads before a kill.

### What a check found

All four showed on real nodes, and each has a test in `admission_test.go`.

| Find | Fix |
|---|---|
| A store that was full at a start could not be freed, since a removal needed an admission, and that needs a new marker. Each refused upload also left an empty marker, 700 in 45 s. | The owner removes the bytes anyway, and forgets them only once it is admitted. A failed marker is removed. |
| One node's copy became the store when the others' disk was unmounted for a moment, because their votes counted as answers. | They count as silent. |
| One node on an older disk stopped all uploads after a restart of all, since the store lacked the sentinel that its disk named. | Sentinels are numbered, and a later one will do. The file has a checksum. An admission removes the node's other sentinels, so crashes leave none. |
| The writer of a document that the copy lacked was admitted by the others, and the 503 turned into 409. | Now that an older disk can be told from an older store, no vote admits a node without its sentinel. |

That last fix let a moment without the store shut a node out for good. A sentinel that was written just after an unmount went below the mount point, and the node saved its name.
It then took the true store for an older copy, and after a restart of all, every node refused uploads. A node now saves a sentinel only if the mount is still the same.
On real nodes under uploads, the 37th and the 41st absence of 0.2 s had that effect. With the fix, none of 353 did.

### What the votes cannot know

- Most nodes may restart on an older copy while every node that has written since is down. They then take it for the store, which the inode number would have refused for a plain copy.
  The later documents get 503 through them, and the returning node refuses uploads, until an operator settles on one store. That has been [mended since](#the-shards-keep-the-sentinels).
  Waiting for all nodes would prevent it, but then one dead node would stop uploads after a restart of all. The attempt in the background does wait for all, so only a request or a removal passes over a silent node.
- Nothing removes the bytes in a store that is shut out, and nothing checks a copy that was made file by file during uploads.
- A bucket has no mount. If an endpoint comes to lead to a copy for one running node, and that has the node's latest sentinel, the node does not notice.

## The shards keep the sentinels

This mends the first of those cases, [older-store-outlives-writer](bugs/2027-01-10-older-store-outlives-writer.md). A review proposed that commits carry the writer's sentinel, which left the question of who reads it. Only the chosen answer was built.

| Who looks for a shard's sentinels | Verdict |
|---|---|
| Each voter, in its own replicas | Just after a restart of all, a replica may not have applied its log, or may lack the commit. A node would also vote for shards that it cannot vouch for. |
| Each upload, in the answer to its reservation | Uploads to other shards still go into the copy, and each would list the store. |
| **The node that seeks admission, by a read of every shard** | Chosen. It needs no new request, since the list of discards carries them. It waits for them beside the votes, and no longer, and not at all if an admitted node decides. |

A shard that is silent then is asked again in the background. A listing of a busy folder can miss a sentinel that is being replaced, so an admitted node gives up only if two rounds miss the very same one.
One sentinel for each shard would do if commits came in the order of their sentinels, but those of different nodes do not.
