# What the fixes under cluster version 3 cost

41c8fb7b and 4b37015e ran in turn, three times each, on an otherwise idle machine with 32 cores of an AMD EPYC:

```sh
o='--nodes 3 --duration 25s --residents 20000'
scripts/bench-table.sh "0-15 shipments --rate 8415 $o" "0-15 early --rate 7000 $o" "0-15 mixed --rate 4500 $o"
```

| Scenario | Build | CPU time for each, µs | p99, ms | A start's p50, ms |
|---|---|---|---|---|
| `shipments` | 41c8fb7b | 311, 268, 263 | 203, 37, 38 | 20, 10.7, 10.5 |
| | 4b37015e | 279, 285, 290 | 41, 52, 168 | 12.7, 13.8, 13.8 |
| `early` | 41c8fb7b | 308, 300, 328 | 38, 35, 46 | 10.1, 9.5, 12.3 |
| | 4b37015e | 328, 373, 334 | 43, 78, 57 | 11.6, 18.9, 12.4 |
| `mixed` | 41c8fb7b | 510, 442, 462 | 76, 45, 52 | 18.1, 10.7, 12.4 |
| | 4b37015e | 517, 516, 517 | 71, 85, 82 | 17.1, 17.7, 16.2 |

By the medians, the fixes take 6, 8 and 12% more CPU time, and a start takes 2 to 5 ms longer, which fits the two further syncs of a commit.
No answer was wrong. Each build missed the limits in one run of `shipments`, with 1,682 and 1,266 refusals. The highest rate that each holds was not searched for.

## The final rules

41c8fb7b and 8140fc2f ran in the same way, without a warm-up.

| Scenario | Build | CPU time for each, µs | p99, ms | A start's p50, ms |
|---|---|---|---|---|
| `shipments` | 41c8fb7b | 279, 282, 280 | 57, 45, 42 | 14.4, 12.2, 12.6 |
| | 8140fc2f | 278, 296, 284 | 41, 55, 51 | 12.1, 15.4, 12.8 |
| `early` | 41c8fb7b | 319, 303, 319 | 40, 34, 44 | 10.7, 9.6, 10.3 |
| | 8140fc2f | 338, 323, 342 | 68, 43, 55 | 12.7, 11.0, 13.9 |
| `mixed` | 41c8fb7b | 442, 458, 443 | 41, 110, 43 | 10.3, 11.4, 10.9 |
| | 8140fc2f | 501, 489, 476 | 64, 62, 47 | 15.3, 13.6, 12.4 |

By the medians, that is 1, 6 and 10% more CPU time. Nothing was refused or wrong, and only the second `mixed` of 41c8fb7b missed the limits.
