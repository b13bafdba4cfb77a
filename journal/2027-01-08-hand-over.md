# Upgrading without keeping old rules

## The problem

The log holds commands. A build with any changed rule ran the log's tail again and undid acknowledged work, even after
a clean stop. A build that differed only in its time zone file made a completed instance active again, and logged no error.
The same happened after a checkpoint, as soon as a damaged store was rebuilt from the log. Also, a backup of `5c48dae`
passed `backup verify`, and then made its shards panic.

## The options

| Option | Verdict |
|---|---|
| Keep the old rules beside the new ones for a release. `55b86ba7` has this design, with its test. | This release replaces the core of the shard, so it would mean two engines in one source. Every small fix would need a switch, and one that was forgotten would lose data silently. |
| Checkpoint at SIGTERM, and refuse a crashed folder. | It was not built. The released binary does not do that, and replicas that stop at different entries would still run the rest under different rules. |
| Have the operator run a bridge release, and stop the whole cluster. | It was not built. It is safe, but the documents promise a rolling restart. |
| Ship the old binary beside the new one, as TigerBeetle does. | We chose this. The old rules exist only in git's history, and the operator's steps stay the same. |

The old binary is `55b86ba7` and two commits, `5c6690fe` and `b3bf8c92`. They are merged, so this build can hand over too, and the
next release needs no side branch. A test builds a version 3 from today's sources to keep that true.

## Decisions within it

**Nodes of different versions do not hear each other.** The mesh's frames carry the cluster version. So envelopes, commands and
Raft's header may all change freely. Only the greetings and one small report cross between versions.

**Each node decides for itself when to leave.** It needs a quorum of each of its groups to have a checkpoint at the seal. One decision by the catalog would have been
simpler, but one shard without a majority would then have stalled all cells. A node cannot leave as soon as its own checkpoint is written,
because its peer may still need it to commit the seal.

**Entries name their rules, and the check is made where an entry is applied.** Our first idea was to judge a store as it opened, by the
version in its control row and the version that the cluster was founded with. That needed exceptions for successors, restored shards and shards that begin empty.
At the entry, one rule covers restarts, catching up, rebuilding and observers. A replica that meets an old entry goes on as log-only, which is an existing state.

**A blank node goes by the greeting, and not by the catalog.** The catalog arrives in pages, and the first page of an upgraded cluster says version 1.

**The process is replaced, and no child is started.** A supervisor's signals then reach the right process. The clients' sockets are inherited, so nobody is refused a connection.

**Rows are converted as a shard opens, and not by a log entry.** A leader answers reads before it has logged any command, and those would have seen old rows.
The conversion stays in memory until the next checkpoint, so a crash needs no care.

**Backups of the development builds are rewritten from their journals.** Those builds changed models, snapshots, bookmarks and the keys of jobs and timers
under one format number, but only ever added to the journal's events. So we drop what is derived, and keep no decoder for their snapshots. The old binary could have
done this, but a restore would then depend on it.

## Measurements

Three nodes and the generator shared four cores. Each node had 200,000 residents, and the main job ran at 1,500 shipments a second. The stall is the longest time
for which a shard answered no read through any node. The build had the new core and its conversions.

| Run | Stall | Wrong answers |
|---|---|---|
| A clean rolling upgrade, once | 0.9 s | 0 |
| With four rounds of kills, of up to all nodes, twice | 4.5 and 6.9 s | 0 |

The second row includes the time for which nodes were dead. We did not measure what the checkpoint before the seal gains by itself.

## What failed

- A leader panicked on the first entry after its seal. The entry was rightly skipped, but its scheduler was given the costs of the entry before. No test without load showed this.
- A node that had been down never changed over, because the new build's answer lacked its sender.
- We guessed that a stored model always parses again. The first release refuses unknown attributes that the development builds had ignored, so such refusals now apply only to deployments.
- Compiling the time zones with an older `zic -b slim` gave offsets for Ojinaga, Gaza and Hebron that differ from those in Python's `tzdata`. We took that package's files. They lack the pre-1970 history of
  zones that have agreed with another since 1970.

## Limits

- A shard that loses its majority for good between the catalog's switch and its own checkpoint keeps its last node on the old binary, which cannot reach the catalog to accept the loss.
- `d6824da` did not include a user task's action in the fingerprint of its completion. A repeat of such a completion after a restore gets 422, and changes nothing.
- The fixtures have no move, batch operation or accepted loss under way, and no test checks that every table and kind of event occurs in them.
