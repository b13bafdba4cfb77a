# What grows with a cluster's age

## The problem

After many large versions were deployed and deleted, a restarted node still held 330 MB of heap. The models of that run were not kept, so we made our own. One node with 2 GiB got 40 to 60 versions
of 3,000 tasks each, in files of 0.7 to 0.85 MB. Each version had one instance, and was then deleted. Each figure is one run, after a forced collection.

## What the heap had

With 60 versions that each wait for 3,000 new message names, it was 162 MB soon after the restart, and in another run 89 MB, which fell to 64. A new node has 8.

| part of the 162 MB | size | bound |
|---|---|---|
| parsed models, which the replay of the log had brought back | 76 MB | the cache of models, 192 MiB |
| the deployed files, as rows that await a checkpoint | 47 MB | the next checkpoint |
| the catalog's descriptions of versions, nearly all message names and offsets | 33 MB | none |

A full cache and such rows would explain 330 MB, but that size was not reproduced.

## What changed

**Deleted models.** They were dropped only at a deletion, and any replay, read or expiry parsed them again. Now one is also dropped after two to four idle minutes. Dropping them whenever they are seen would make a deleted version's running instances
parse it over and over. With 40 versions whose instances were read after the restart, the heap was 100 MB. Four minutes later it was still 100 MB with the old build, and 21 MB with the new.

**Each change of the catalog** looked for a process's latest version once for each of its versions, past all the deleted ones, on the control loop. A restart also copied the set of deletions once for each of them.
This is `BenchmarkAge`, in three alternating runs at the lowest priority on a busy machine:

| deleted versions | a change, before | after | loading the catalog, before | after |
|---|---|---|---|---|
| 1,000 | 15 to 22 ms | 0.1 ms | 131 to 234 ms | 87 to 112 ms |
| 10,000 | 2.7 to 3.2 s | 0.7 to 1.3 ms | 15.5 to 17.8 s | 6.8 to 8.1 s |

## What still only grows

This list is from reading the catalog and the shard's models. The other tables were not gone through.

- Loading the catalog is still quadratic in the versions of one process, since `rolloutFor` looks at all of them for each deployment and deletion.
- The catalog keeps every change, with each version's message names, in memory. A node with a replica of it has two copies.
- Every deployed file stays in the catalog's store, in each node's cache on disk, in the store of each shard that has used it, and in the backup.

The last two need to know that no instance of a version is left, which means asking all shards.
