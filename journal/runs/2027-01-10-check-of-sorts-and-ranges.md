# A check of sorts, ranges and business ids

Real node processes of 2db7987b, unchanged, were driven over REST by a script.

## Found

[A search by business id misses a child that outlasts its root](../bugs/2027-01-10-outlasting-child-missed.md). That has since been fixed.

## What held

The script started instances of six processes in three tenants, with call trees, incidents and cancellations. Texts had quotes, escapes and characters
beyond 16 bits, and numbers had many spellings. It listed everything once without a filter, and checked the instances and the tasks against what it had sent.
From those lists it calculated the answers to random searches of seven kinds, with ranges, `$or`, business ids and up to three sort fields.
It compared the items, their order and their repeats over up to twelve pages. Offsets and totals were compared only before the faults.

After a calm phase, other tasks were started, changed and completed all the time. Nodes were killed or paused, three nodes grew to six, which split every shard,
and then two at a time were paused for 11 s. The order of an answer with a missing shard was not compared.

| Seed | Starts | Phases | Searches | With a missing shard | Wrong |
|---|---|---|---|---|---|
| 1 | 900 | only the calm one | 1,841 | 0 | 0 |
| 2 | 3,000 | all but the last | 1,862 | 0 | 0 |
| 3 | 1,500 | all | 3,845 | 17 | 0 |
| 4 | 3,000, under a46fcb10 and before a rolling upgrade | all | 1,811 | 36 | 0 |
| 5 | 15,000 | all | 1,043 | 63 | 0 |

About three in five had matches. No run failed, except the one in which the script was made to take `$gt` for `$gte`.
A business id also found all its instances after its root had migrated to a model without calls, and when 1,205 had it.
Due dates that were set with different offsets were sorted by time.

## The changed tests of sorting

They were read, and none has lost strictness.

- A sort of 5,001 matches now expects 200, since that is the feature. The refusals at 50,001, and at 5,000 in the search's own order, are tested.
- The fake shards in `empty_pages_test.go` give a sorted search no cursor for a missing shard, and nor does the node. Both statuses are still asserted for sorted searches.
- The refusal of `$gt` on a text has become three refusals that still hold.
- `askAllShards` now repeats a request that got no answer, where it would have panicked. It still needs a whole answer within a minute.

## Not tried

Searches of decisions, definitions and correlated messages, ranges in batch operations, tokens that are limited to tenants, a restore, and a cursor of 50,000 items.
