# Sweeps of the simulation before the second release

Each row is one call of `scripts/sweep-simulation.sh KIND FIRST_SEED MINUTES`, at idle priority on a shared machine. A core makes about 23 random runs in a minute of CPU time. A seed replays only on its own commit.

| Commit | Kind | First seed | Runs | Failed |
|---|---|---|---|---|
| `7a2c4e48` | random | 7000000 | 16,290 | 1 |
| `7a2c4e48` | scripts | 7500000 | 5,588 | 1 |
| `19c722c8` | random | 21000000 | 4,130 | 0 |
| `19c722c8` | random | 22000000 | 9,820 | 0 |

The first sweep had 6,000 runs of `TestSeeds`, 1,800 with moves, 1,200 with fences, 1,160 with start events, 600 each with relays and repairs, 580 with slow links and 290 with slow relays.
It also had 2,610 runs of families, 870 of random models, and 290 each of decisions and backups. Seeds from 7000000 on had been used before, but only for scripts.

The 13,950 runs at `19c722c8` had the same mix, with 5,200 of `TestSeeds`. The scripts were not swept at that commit.

## The failures

None lost data or gave a wrong answer. No checker or limit was changed.

| Commit, test and seed | Cause | Verdict |
|---|---|---|
| `7a2c4e48`, `TestSeedsWithSlowLinks`, 1007000505 | The links of two nodes were slow, and the lead passed to the slower one and back. Timers were 6.0 s late. | This breaks P5, and is [a new known issue](../bugs/2027-01-08-lead-passed-on-old-news.md). |
| `7a2c4e48`, `TestTheShardsOfANodeThatLeavesAreSharedByTheOthers`, `one-follower-behind`, 7500200 | The survivors led 15 and 9 shards, where the script allows 10 to 14. A leader evens out work, not counts, and only while its node's other shards have a quarter more than the rival for 4 s. The nodes' work was about 520 and 380, which is at that threshold. | The script demands more than the rule gives or the documents promise. It failed in one of its 60 runs, and is unchanged. |

## Determinism

At `7a2c4e48`, a temporary line in `simulate` printed each run's trace and its number of events. Each of the 411 tests then ran in two processes of its own, with `GOMAXPROCS` at 1 and at 8, and with `-seeds 20 -script-seeds 1`.
All 2,071 pairs of runs were equal, and every test passed.
