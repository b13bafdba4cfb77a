# The Raft log: segment files, not a second Pebble

Date: 2027-01-01
Status: current

A node runs many Raft groups, and each turn of its loop must make all their new entries durable
with one fsync. The starting design kept them in a Pebble of their own. But an entry is written
once, hardly ever read and deleted in order, so an LSM's memtables and compactions are all cost.

## Measured

One pinned core of a shared virtual machine, ext4, GOMAXPROCS=4, GOGC=400. A batch is one entry and
a hard state for each of 12 groups, synced. Both stores keep about 256 MiB, and are measured over
200 MiB after 300 MiB of warm-up. Pebble had 64 MiB memtables, no compression, and range deletions.
CPU is the whole process's, background work included. Two runs; the disk was busier in the second.

| Entry | Store | CPU us per batch | p50 us | p99 us |
|---|---|---|---|---|
| 1 KB | segments | 73, 116 | 171, 276 | 379, 4,566 |
| 1 KB | Pebble | 285, 304 | 218, 283 | 4,558, 5,592 |
| 10 KB | segments | 135, 129 | 265, 257 | 803, 503 |
| 10 KB | Pebble | 1,003, 845 | 438, 411 | 8,649, 7,199 |

A bare 12 KB write and fdatasync, in the same two runs:

| File | CPU us | p50 us |
|---|---|---|
| growing | 99, 205 | 284, 793 |
| preallocated | 89, 166 | 262, 573 |
| overwritten | 50, 113 | 149, 378 |

So a deleted segment is recycled as the next one. Preallocation saves little CPU; it stays because
it gives the log a segment's worth of room on a disk that has filled.

Opening 512 MiB from the page cache took 0.13-0.16 s with 10 KB entries, and 0.35-0.44 s with 200 B.

## Decisions

- **A batch is one record.** A crash then tears at most the last record, whichever of its blocks
  reached the disk, and a valid header after a bad record means damage. With a record for each
  entry, blocks that land out of order would look the same as rot.
- **Record headers are salted with their place.** Recycled files are full of old records, clients
  choose the bytes in entries, and `vfs` cannot truncate. The salt deals with all three.
- **One kind of change:** "the log goes on after (index, term) with these entries". It is also how
  a segment's first batch restates each group. Restating alone would not do: a later batch may
  overwrite a suffix that began in a deleted segment, and must bring the term before it along.
- **Each record names the oldest segment needed.** That tells a missing file from a deleted one,
  and deletions need no sync.
- **Nothing is synced twice without being written twice,** after a failed fsync or at Open.
- **A proof is revoked in the mark before its batch is written.** The mark may lag one batch and
  still match, so it would otherwise vouch for a group that this very batch had blanked.

## Limits

- Rot in the last batch, or the loss of the newest segment, cannot be told from a crash. Only the
  mark shows it, and a reboot erases the mark.
- Any other bad byte found at Open costs the whole log, of every group, even in a released entry.
- A group that cannot release, such as one with uncommitted entries and no quorum, keeps every later
  segment. Appending its entries again would move them to the end; the log does not do that itself.
- Once its reserve is used up, a log that is not yet recycling stops on a full disk until space is
  freed. It does not give up released segments early.
