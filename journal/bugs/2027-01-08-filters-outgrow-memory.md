# A node slows down once its Bloom filters outgrow their memory

**How it showed.** We found it in the code, while looking for the cause of [another slowdown](../2027-01-08-continuous-backup.md#why-those-runs-got-worse).
Filters may take a 32nd of `--memory`. Each start, mailbox and signal subscription needs two bytes there. So by calculation, 2 GiB is enough for about 14 million
stored shipments, counting all of a node's replicas.

**Cause.** The filters that were loaded first kept the memory, so the newest files got none. Each checkpoint's files cover all keys, so every check for an absent row then went to Pebble.
That loads a second copy of each level's filter into the block cache. Once those do not fit either, it reads a whole filter to test one key.

**The fix.** A filter without room is queried in its file, 1 KiB at a time. A checksum for each such page stays in memory, so damage cannot hide a row.
The deepest levels give up their memory first. The two rules were not timed apart.

One one-core node had 11.8 million shipments, and was offered 3,000 a second. Smaller budgets stood in for more data. Each entry is a single run of 25 s, one after another on a shared EPYC.
CPU times drift by 30% there, so the shares of the profile say more.

| `--memory` | Build | Completed a second | CPU time for a shipment | Share of `Store.read` | Worst p99 |
|---|---|---|---|---|---|
| 2 GiB | `7a2c4e48` | all | 229 µs | 3% | 50 ms |
| 2 GiB | with the fix | all | 244 µs | 4% | 60 ms |
| 1 GiB | `7a2c4e48` | all | 254 µs | 21% | 53 ms |
| 1 GiB | with the fix | all | 247 µs | 11% | 56 ms |
| 512 MiB | `7a2c4e48` | 1,328 | 644 µs | 36% | 593 ms |
| 512 MiB | with the fix | all | 259 µs | 14% | 63 ms |

A larger share for filters would only move the limit. Mapping the files would save the system calls, but a read would then bypass the checksums, and a page fault would stop a node's only thread. Neither was built.

**Test.** `TestMissesSeldomSearchAFileOnceFiltersOutgrowTheirBudget` in `internal/storage/store`.

**Cost.** With the fix, a look-up makes one system call for each level whose filter is paged. The checksums take a 256th of those filters' size, beyond the budget, and a store holds up to 512 more files open.
Rows that exist [no longer go through Pebble either](../2027-01-10-season.md).
