# Splitting and moving a shard that serves

Date: 2027-01-01
Status: current

## Problem

A new node must take keys, with their timers, waits, request ids and mail, from a shard that may hold gigabytes. Timers
allow 5 s in all, so the shard cannot stand still for a copy. And [the proof of a disk](lost-disks.md) asks "all the other
replicas", which means nothing if a restored disk has an old idea of who those are.

## Changing who holds a shard

These were weighed on paper. Only the last was built.

| | against it |
|---|---|
| Freeze a range, copy it, thaw it | The pause grows with the data. |
| Raft's changes of membership, and a split in place | Two mechanisms. The members are then part of what a disk can forget, so the proof needs the newest set, and nodes need tombstones of groups that they have left. |
| **A group ends, and its heirs begin** | An election for each move, and new ids. |

A group's members are fixed for its life, so the proof is unchanged. A restored disk that wakes a group which has ended
asks replicas that no longer answer, and stays silent until the catalog's news deletes it. One mechanism splits, moves,
replaces a dead node, adds replicas to a cluster of one, and moves the catalog.

Three things kept it small:

- **Heirs are founded empty, before the seal,** by the path that founds a cluster. So each has proof of its disk beforehand,
  and the parent's last state is to Raft just a snapshot. A node that misses the hand-over fetches it like any other.
- **New nodes are not Raft's learners.** A leader believes what a learner has acknowledged, and a learner's disk can forget.
  Instead they *ask* for committed entries, keep no log, and promise nothing.
- **The parent's log decides** whether a move happens: a seal or a giving-up, whichever is first. The catalog only hears of it.

## Parting the rows

Most tables are ordered by age or due time, not by slot, so no range of keys can be cut out. Each heir gets hard links to
all the parent's files, and its store hides the rows of other slots until a local purge has deleted them. The shard's code
never sees one. `shard/parting.go` says whose each row is; a test fails for a table that it lacks, and under test a store
panics if a shard writes a row that it would lose.

The price is that a taker copies the whole parent to keep a part.

Signals were the one thing that rows alone did not settle, since a directory lists shards. It now lists spans of slots, and
a signal's mail is divided when it turns out to cross a border.

## Measured

Three one-core nodes with 600,000 resident instances and 1,000 shipments a second grew to six. The machine was shared, at a load
of about 100 on 32 cores, so these are upper bounds.

| move | copy and catching up | first seal to both heirs' leaders |
|---|---|---|
| 1 | 19.4 s | 82 ms |
| 2 | 22.9 s | 103 ms |
| 3 | 27.0 s | 84 ms |

The slowest request took 293 ms, and the p99 of starts was 162 ms; the worst p99 had been 160 ms in the first seconds, before any move. 137 of 60,070 starts were
refused. All 665,033 journals that were checked were right. Only the first hand-over surely fell within the minute of load.

With a light load, 3 nodes grew to 9, and 12 shards to 36, in 7.7 s.

## What the simulation found

| symptom | cause |
|---|---|
| The catalog's replicas differed. | Reading its history in one go changed the founding record in place. |
| Raft panicked after a reboot at the hand-over. | An answer to the proof arrived while the fork was being installed. |
| A fork was damaged, again and again. | Pebble's `Checkpoint` copies none of the manifest of a database that has not changed since it was opened. |
| A wiped node founded a second cluster. | It had begun alone, and its `--join` still named only itself. It now keeps a note of some members outside its data, and listens before it founds a cluster alone. |
