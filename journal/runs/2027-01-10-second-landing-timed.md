# The second landing, timed against the first

`4aaf1baa` (old) and `32bfbf7a` (new) ran in three alternating pairs without warm-ups, on a virtual machine of 32 AMD EPYC cores with one disk.
Both were built as releases are, with the compiler's profile: `go build -o bin/millrace ./cmd/millrace`. Each build was its own generator.
*Stolen* is the share of all 32 cores' time that the host withheld during a run. Times are in milliseconds.

**No answer was wrong in the 34 runs that finished.** Two more runs of overload were cut off on a busy host, and so were not checked.

- Large nodes take 26% less CPU time, but miss the goal of 300 µs, and their median latency has doubled.
- In overload, starts and refusals are slower at p99 in the one quiet run of the new build. Results and publications are not.
- One-core nodes, an idle cluster, `chain` and `mixed` show no clear change.

## Shipments

These ran on a quiet machine, one cluster at a time. Nothing was refused.

```sh
millrace bench shipments --node-cores 8 --rate 36000 --duration 20s --residents 20000
millrace bench shipments --rate 10800 --duration 30s --residents 20000 --cpus 0-15
```

| Cores a node | Pair | Build | Stolen | µs each | Median start | Median publication | Worst p99 | Limits | MB written a second by a node |
|---|---|---|---|---|---|---|---|---|---|
| 8 | 1 | old | 0.8% | 489 | 13.3 | 23.7 | 82 | kept | 99 |
| | | new | 0.8% | 346 | 23.2 | 39.1 | 61 | kept | 82 |
| | 2 | old | 0.4% | 467 | 10.5 | 18.8 | 39 | kept | 101 |
| | | new | 0.3% | 341 | 23.0 | 39.0 | 63 | kept | 82 |
| | 3 | old | 0.3% | 467 | 10.4 | 18.5 | 39 | kept | 98 |
| | | new | 0.2% | 347 | 22.5 | 38.3 | 58 | kept | 83 |
| 1 | 1 | old | 0.0% | 235 | 18.5 | 27.7 | 77 | kept | 31 |
| | | new | 0.0% | 241 | 20.6 | 30.5 | 143 | missed | 31 |
| | 2 | old | 0.0% | 233 | 17.5 | 26.3 | 111 | missed | 31 |
| | | new | 0.0% | 250 | 23.2 | 34.9 | 99 | kept | 31 |
| | 3 | old | 0.0% | 237 | 18.8 | 27.9 | 102 | missed | 31 |
| | | new | 0.0% | 232 | 17.2 | 25.4 | 112 | missed | 31 |

On one core, the new build's median cost is 3% higher, and its runs lie on both sides of the old ones.

## The other scenarios

These ran on a second machine of the same kind, whose host was busy in the first pair and at the end of the third. **Only the rows with at most 0.1% stolen
say anything about the builds.** The idle cluster ran alone. `chain` and `mixed` began together, 42 s after `overload` had, so they ran beside its check and shared its disk.
A round of all four was cut off after 150 s.

```sh
millrace bench shipments --rate 30 --duration 10s --residents 0 --cpus 0-7
millrace bench overload --rate 32400 --duration 30s --residents 20000 --cpus 0-15
millrace bench chain --rate 4000 --duration 10s --residents 0 --cpus 16-23
millrace bench mixed --rate 4600 --duration 10s --residents 0 --cpus 24-31
```

### Idle

Each run had 294 shipments, so its p99 rests on few requests.

| Pair | Build | Stolen | Median start | Median publication | Worst p99 |
|---|---|---|---|---|---|
| 1 | old | 4.4% | 12.91 | 21.79 | 74.9 |
| | new | 4.5% | 12.72 | 20.35 | 60.6 |
| 2 | old | 0.0% | 2.80 | 4.41 | 8.0 |
| | new | 0.0% | 2.30 | 3.79 | 6.9 |
| 3 | old | 0.0% | 2.25 | 3.48 | 6.4 |
| | new | 0.0% | 2.19 | 3.49 | 5.8 |

### Overload

Only starts and repeats were refused. There are two quiet runs of the old build and one of the new, which is fewer than a comparison needs.

| Pair | Build | Stolen | Completed a second | p99 of results | Of publications | Of starts | Of refused starts | Latest timer | Recovery |
|---|---|---|---|---|---|---|---|---|---|
| 1 | old | about 20% | cut off | | | | | | |
| | new | 9.9% | 7,896 | 1,002 | 880 | 1,026 | 167 | 544 | 12 s |
| 2 | old | 0.0% | 13,433 | 1,169 | 711 | 244 | 32 | 474 | 2 s |
| | new | 0.0% | 15,574 | 772 | 639 | 982 | 807 | 371 | 3 s |
| 3 | old | 0.0% | 16,437 | 823 | 577 | 192 | 30 | 513 | 2 s |
| | new | about 12% | cut off | | | | | | |

The stolen time of the runs that were cut off is that of the clusters beside them. The median result took 183 and 186 ms in the old build's quiet runs, and 228 in the new one's.

### Chain and mixed

| Scenario | Pair | Build | Stolen | µs each | Worst p99 | Starts refused | Limits | One idle instance, median |
|---|---|---|---|---|---|---|---|---|
| `chain` | 1 | old | 19.9% | 1,867 | 15,909 | 9,706 | missed | 155 |
| | | new | 12.1% | 1,335 | 6,361 | 13,551 | missed | 135 |
| | 2 | old | 0.0% | 624 | 72 | 0 | kept | 29 |
| | | new | 0.0% | 633 | 75 | 0 | kept | 27 |
| | 3 | old | 0.0% | 628 | 71 | 0 | kept | 26 |
| | | new | 11.3% | 1,028 | 1,519 | 3,625 | missed | 60 |
| `mixed` | 1 | old | 22.3% | 836 | 728 | 11,345 | missed | |
| | | new | 17.3% | 579 | 161 | 0 | missed | |
| | 2 | old | 0.1% | 540 | 65 | 0 | kept | |
| | | new | 0.1% | 533 | 56 | 0 | kept | |
| | 3 | old | 0.1% | 514 | 53 | 0 | kept | |
| | | new | 13.2% | 560 | 131 | 0 | missed | |
