# One build, measured for the manual

2027-01-10. The build is `8da50803`, made with `go build -trimpath`, which uses the compiler's profile. **No answer was wrong. No full run of the main job kept the limits, so this build has no score.**
[The figures that left the manual](2027-01-10-figures-of-earlier-builds.md) have their own page.
The later `e1cea631` [kept the limits for two minutes at 10,800](#469c4d0e-and-e1cea631-in-turn), in three runs of three.

Three virtual machines of 32 AMD EPYC cores and one disk were used in turn, with nothing else on them. *Wait* is the time for which their cores waited for the host during a whole round, in seconds.
The rows of a round ran in two columns of 16 cores side by side, unless the text says otherwise. Each is one run of `millrace bench`. Latencies are in milliseconds, as p50/p99.
*Short* means `--residents 20000`. We had 75 minutes, so no rate was searched for, and `a46fcb10` did not run beside this build.

## Every run

| Round, and wait | Run | Offered | Completed | Limits | Starts refused | µs each | Worst p99 | Start | Publication | CPU % | KB written |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1: 1.7 | `shipments`, ten minutes | 10,800 | 10,761 | missed | 22,155 | 229 | 179 | 23/84 | 35/171 | 82 | 10 |
| | Zeebe's protocol | 6,400 | 6,355 | missed | 5,020 | 402 | 153 | 20/78 | 31/153 | 83 | 9.3 |
| | REST | 4,300 | 4,299 | kept | 0 | 523 | 41 | 12/26 | 19/41 | 73 | 10.3 |
| | `--no-steering` | 10,800 | 10,795 | missed | 0 | 226 | 119 | 21/65 | 31/119 | 79 | 9.2 |
| | `chain`, short, 60 s | 4,000 | 4,009 | kept | 0 | 600 | 60 | 26/58 | | 80 | 27 |
| 2: 3.9 | `chain`, Zeebe's protocol, short, 60 s; interrupted in its last check | 2,400 | 2,396 | missed | 0 | 1,022 | 107 | 31/106 | | 82 | 28 |
| | `chain`, REST, short, 60 s | 1,800 | 1,812 | kept | 0 | 1,418 | 77 | 32/77 | | 86 | 29 |
| | `early`, short, 60 s | 9,000 | 8,869 | kept | 0 | 249 | 53 | 14/29 | 16/41 | 71 | 9.6 |
| | `faults`, short; unfinished | 7,500 | | missed | 24,360 | | 292 | 27/115 | 42/292 | | |
| 3: 6.1 | One node of 24 cores, short, 25 s, alone | 85,000 | 84,870 | kept | 0 | 211 | 59 | 16/45 | 27/59 | 1,690 | 2.5 |
| 4: 1.1 | Three of eight cores, short, 35 s, alone | 45,000 | 44,973 | kept | 0 | 372 | 51 | 12/30 | 21/51 | 518 | 8.9 |
| 5: 4.4 | `overload`, short, 30 s | 32,400 | 15,512 | missed | 496,767 | 216 | 880 | 67/221 | 166/615 | 97 | |
| | Idle: 10 s, no residents | 30 | 29 | kept | 0 | | 9.2 | 2.5/6.9 | 3.9/7.4 | 16 | |
| | `mixed`, short, 60 s | 5,800 | 5,455 | missed | 8,055 | 455 | 297 | 28/192 | 40/297 | 83 | 12 |
| 6: 1,075 | `BenchmarkHistory`, alone | | | void: nothing printed within 290 s | | | | | | | |
| 7: 264 | `shipments`, while two seasons were loading | 10,200 | 8,529 | missed | 200,464 | 327 | 721 | 62/204 | 113/564 | 91 | 7.7 |
| 8: 518 | `shipments`, ten minutes, beside both seasons | 9,500 | 9,406 | missed | 54,471 | 267 | 301 | 27/107 | 41/250 | 83 | 9.7 |
| | `season` | 900 | 859 | missed | 0 | 2,425 | 178 | 18/100 | 29/178 | 69 | |
| | `season` | 1,200 | 1,189 | missed | 0 | 1,989 | 178 | 23/107 | 35/178 | 79 | |
| 9: 11 | One node of 24 cores, short, 120 s, alone | 90,000 | 88,852 | missed | 136,568 | 202 | 326 | 17/86 | 28/326 | 1,765 | 3 |
| 10: 1.7 | Three of eight cores, short, 120 s, alone | 50,000 | 43,888 | missed | 730,445 | 342 | 1,396 | 18/706 | 32/1,396 | 490 | 8.2 |
| 11: 1.5 | `--no-steering` | 10,000 | 9,942 | missed | 5,465 | 249 | 208 | 23/92 | 36/208 | 81 | 9.2 |
| | Zeebe's protocol | 5,800 | 5,782 | missed | 2,083 | 421 | 111 | 18/61 | 27/111 | 79 | 9.7 |
| | `chain`, Zeebe's protocol, short, 40 s | 2,100 | 2,111 | kept | 0 | 1,019 | 25 | 13/25 | | 72 | 31 |
| | `mixed`, short, 60 s | 4,600 | 4,445 | kept | 0 | 477 | 63 | 15/53 | 22/63 | 71 | 14.3 |
| 12: 1.0 | `faults`, short, on ten cores; unfinished | 6,600 | | missed | 16,549 | | 185 | 22/93 | 34/185 | | |
| | `faults --faults kill,kill,kill`, no residents | 300 | 301 | kept | 0 | | 12 | 3.8/7.3 | 6.1/12 | 40 | |
| | Idle: 10 s, no residents | 30 | 29 | kept | 0 | | 8.2 | 2.3/5.6 | 3.9/6.9 | 16 | |
| | `views`, twelve nodes, 2 million residents, 30 s | 6,000 | 5,997 | kept | 0 | 893 | 76 | 18/49 | 28/76 | 40 | 17 |
| 13: 185 | `shipments` | 9,000 | | missed | 95,989 | 309 | 674 | 28/258 | 43/620 | 82 | 8.6 |
| | `shipments` | 10,400 | | missed | 142,057 | 286 | 654 | 34/182 | 52/505 | 85 | 8.3 |

Rounds 1 to 6 shared a machine, and so did 7 to 12.

- **Disk.** After the first run the stores had 23,195 MiB, for 7.06 million instances on three replicas.
- **An idle `chain`** took 26 ms on the stream, 31 and 27 through Zeebe's protocol, and 30 through REST, as medians beside another cluster. The manual had 17 and 22 for an earlier build without residents. We did not look into that.
- **Searches.** A count took 22/36 and a first page 23/47, and none was refused.
- **Overload.** Only starts and 1,334 repeats were refused, within 32 ms at p99. The latest timer was 365 ms late, recovery took 2 s, and the busiest node's memory peaked at 1.7 GB.

## The seasons

A whole season does not fit into the 15 minutes that one round could take. So `bench residents --wait 40s` loaded nodes with `--memory 256MiB`, which took 240 s. They were then stopped, and started cold for `bench season --address … --population k`.
A loop dropped their files from the page cache every 40 s, as the benchmark does for its own nodes. Both runs finished their last checks, with 32,999 residents read in each. A run with a population takes no census.

| Offered | p99 of the ten generations, of which the last three are judged | Stores, first and last, GB | Latest timer and expiry | Disk read and written in the whole run, GB |
|---|---|---|---|---|
| 900 | 31, 39, 86, 72, 154, **9,069**, 353, 221, 168, 96 | 8.4 and 10.5 | 0.6 and 3.3 s | 27 and 22 |
| 1,200 | 41, 42, 162, 71, 194, 312, 152, 223, 133, 185 | 8.4 and 11.5 | 0.4 and 3.2 s | 29 and 24 |

**The stall of 9 s is unexplained.** The other season had none, and the nodes' logs were not kept. The sizing rule stays at 150 a core, which is under half of the 400 that were carried here, and half of the 300 that [kept the limits earlier](../2027-01-10-cost-of-a-season.md).

## The faults

Each cell has the p99, the longest request, and the starts that were refused of those sent.

| Fault | At 6,600 | At 7,500 |
|---|---|---|
| None | 73; 173; 0 of 66,063 | 73; 260; 0 of 75,106 |
| A kill | 75; 155; 0 of 114,813 | 329; 506; 2 of 155,570 |
| A pause | 172; 307; 5 of 65,752 | 233; 363; 3 of 75,320 |
| A wipe | 130; 201; 0 of 169,134 | 460; 921; 5,941 of 210,624 |
| A rolling restart | 157; 317; 0 of 244,948 | 191; 416; 0 of 285,760 |
| An added node | 275; 1,279; 16,544 of 794,215 | 427; 2,294; 18,414 of 903,246 |

**Both runs ended because the moves to the added node were not done after two minutes.** So no drain ran, and no journal was read. [At 6,000, on nearly empty nodes](../2027-01-10-six-faults.md), those moves had ended.
We suppose that the copies, which get only a node's spare time, are too slow for stores that had been growing for two minutes. We did not show that the moves end at all under this load.
At 300 a second, the longest requests of three kills took 27, 25 and 185 ms.

## `a46fcb10` and `469c4d0e` in turn

These ran earlier on such a machine, as `SHORT=35s scripts/bench-throughput.sh "0-15 score" "16-31 zeebe-short rest-short chain-short"`, with the generator of `469c4d0e`. Only `score` is a full run of two minutes.

| Round, and wait | Build | Row | Offered | Limits | Refused | µs each | Worst p99 | Start | Publication | CPU % | Generator % | KB written |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1: 9.7 | `a46fcb10` | `zeebe-short` | 7400 | missed | 60606 | 514 | 2086 | 45/1859 | 85/2086 | 89 | 43 | 7.4 |
| 1: 9.7 | `a46fcb10` | `rest-short` | 5800 | missed | 1830 | 500 | 362 | 31/159 | 52/323 | 89 | 41 | 9.5 |
| 1: 9.7 | `a46fcb10` | `score` | 10800 | missed | 74291 | 252 | 493 | 26/120 | 40/389 | 84 | 7.3 | 8.7 |
| 1: 9.7 | `a46fcb10` | `chain-short` | 3200 | missed | 0 | 800 | 91 | 37/89 |  | 85 | 14.1 | 50 |
| 1: 0.7 | `469c4d0e` | `zeebe-short` | 7400 | missed | 5517 | 371 | 233 | 20/84 | 31/199 | 83 | 35 | 8.9 |
| 1: 0.7 | `469c4d0e` | `rest-short` | 5800 | missed | 0 | 460 | 160 | 20/98 | 32/160 | 82 | 37 | 9.8 |
| 1: 0.7 | `469c4d0e` | `score` | 10800 | kept | 0 | 218 | 78 | 18.3/45 | 27/78 | 76 | 6.2 | 9.3 |
| 1: 0.7 | `469c4d0e` | `chain-short` | 3200 | kept | 0 | 646 | 30 | 13.1/30 |  | 69 | 12.7 | 28 |
| 2: 1.0 | `a46fcb10` | `zeebe-short` | 6400 | kept | 0 | 396 | 75 | 16.3/46 | 25/75 | 78 | 32 | 9.1 |
| 2: 1.0 | `a46fcb10` | `rest-short` | 5000 | missed | 0 | 500 | 114 | 15.6/72 | 24/114 | 77 | 33 | 10.6 |
| 2: 1.0 | `a46fcb10` | `score` | 9300 | kept | 0 | 243 | 54 | 15.7/34 | 23/54 | 73 | 6 | 9.2 |
| 2: 1.0 | `a46fcb10` | `chain-short` | 3000 | missed | 80 | 880 | 131 | 41/122 |  | 87 | 13.5 | 50 |
| 2: 0.6 | `469c4d0e` | `zeebe-short` | 6400 | kept | 0 | 403 | 99 | 16.7/59 | 25/99 | 80 | 32 | 9.3 |
| 2: 0.6 | `469c4d0e` | `rest-short` | 5000 | missed | 0 | 501 | 115 | 15.2/64 | 23/115 | 77 | 33 | 10.7 |
| 2: 0.6 | `469c4d0e` | `score` | 11400 | kept | 0 | 212 | 87 | 20/49 | 30/87 | 78 | 6.3 | 9.4 |
| 2: 0.6 | `469c4d0e` | `chain-short` | 3600 | kept | 0 | 600 | 33 | 16.2/33 |  | 72 | 14.1 | 27 |
| 3: 33 | `a46fcb10` | `zeebe-short` | 6900 | kept | 0 | 374 | 76 | 17.3/44 | 26/76 | 79 | 33 | 9 |
| 3: 33 | `a46fcb10` | `rest-short` | 4700 | missed | 0 | 518 | 217 | 13.6/154 | 21/217 | 75 | 32 | 10.9 |
| 3: 33 | `a46fcb10` | `score` | 10100 | kept | 0 | 230 | 62 | 17.7/38 | 26/62 | 75 | 6.1 | 9.1 |
| 3: 33 | `a46fcb10` | `chain-short` | 2600 | missed | 2042 | 960 | 216 | 25/216 |  | 81 | 13.3 | 50 |
| 3: 170 | `469c4d0e` | `zeebe-short` | 6900 | missed | 48137 | 455 | 5566 | 31/5374 | 56/5566 | 78 | 37 | 7.9 |
| 3: 170 | `469c4d0e` | `rest-short` | 4700 | missed | 0 | 548 | 168 | 23/110 | 32/168 | 80 | 35 | 10.7 |
| 3: 170 | `469c4d0e` | `score` | 12100 | missed | 61469 | 228 | 531 | 33/145 | 49/361 | 86 | 7 | 9.2 |
| 3: 170 | `469c4d0e` | `chain-short` | 4000 | kept | 0 | 604 | 86 | 28/80 |  | 80 | 16.5 | 25 |

## `469c4d0e` and `e1cea631` in turn

`469c4d0e` had kept the limits and `8da50803` had not, so we asked whether the finished code, `e1cea631`, is worse. The two ran in turn on a fresh machine of the same kind, with one cluster and nothing beside it.
Both were made with `go build -trimpath`, and each used its own generator. Each row is `TIME_LIMIT=290s scripts/bench-table.sh '0-15 shipments --rate 10800'`, a full run of two minutes.
These are all the runs, in their order, and none came before them to warm the machine up. *Wait* covers the whole command, which took 187 to 205 s. No answer was wrong.

| Run | Build | Wait, s | Limits | Refused | µs each | Worst p99 | Start | Publication | CPU % | Generator % | KB written |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `469c4d0e` | 74.94 | missed | 73,733 | 256 | 530 | 34/137 | 50/373 | 85 | 7.7 | 9 |
| 2 | `e1cea631` | 0.17 | kept | 0 | 209 | 70 | 15.1/40 | 22/70 | 73 | 6.2 | 9.4 |
| 3 | `469c4d0e` | 0.22 | kept | 0 | 217 | 68 | 17.6/41 | 26/68 | 76 | 6.1 | 9.3 |
| 4 | `e1cea631` | 0.16 | kept | 0 | 207 | 58 | 14.9/35 | 22/58 | 73 | 6.3 | 9.3 |
| 5 | `469c4d0e` | 0.28 | missed | 0 | 231 | 151 | 23/73 | 34/141 | 81 | 6.4 | 9.3 |
| 6 | `e1cea631` | 0.20 | kept | 0 | 209 | 56 | 15.2/35 | 22/56 | 73 | 6.2 | 9.4 |

- **These runs show no sign that `e1cea631` is worse.** It kept the limits in all three, at 3,600 for each core, and `469c4d0e` in one.
- **They do not show that it is better.** Run 1 had a busy host, so it says little about its build. That leaves two runs against three, and `e1cea631` always ran second.
- **Run 5 missed on a quiet host, and we do not know why.** So one build can keep and miss the limits at this rate with nothing beside it.
- **They do not explain the misses of `8da50803`,** which did not run here. Its runs had a second cluster beside them, and two of them lasted ten minutes.
- **3,600 is not a score.** No other rate was tried, and [the method](../../docs/benchmarks.md#the-score) asks for a hold of ten minutes. The only such holds here are the two misses of `8da50803`.

## The goals

Rates are for each core. The goals for separate machines are in [their own entry](2027-01-10-version-4-on-separate-machines.md).

| Goal | Result on `8da50803` | Verdict |
|---|---|---|
| `shipments` on one-core nodes: 3,600 | 3,590 for ten minutes, outside the limits. `469c4d0e` kept them for two minutes at 3,600 and 3,800, and `a46fcb10` at 3,100 and 3,370. | not shown on this build |
| Zeebe's protocol: 2,900 | missed the limits at 1,930 | missed |
| REST: 2,200 | 1,430 | missed |
| `chain`: 1,300, 950 and 800 | 1,333 on the stream, 700 through Zeebe's protocol and 600 through REST, in short runs | met on the stream only |
| Three nodes of eight cores: 2,900 | 1,875 for 35 s, and 1,830 outside the limits for two minutes | missed, on one disk |
| One node of 24 cores: 4,200 | 3,540 for 25 s, and 3,700 outside the limits for two minutes | missed |
| A killed leader costs at most 0.25 s | 185 ms at low load, 155 at 6,600 and 506 at 7,500 | met, except at the highest load |
| Six faults keep 150 ms and 0.1% at 70% of the score | a kill and a wipe at 6,600, and none at 7,500; no drain ran | missed |
| Overload leaves timers within 5 s, and ends within 10 s | 0.4 s and 2 s | met on three nodes |
| Ten minutes away copy no store; distant replicas; a large rebuild | not run | |
| `season`: 2,000, and 65% of `shipments` | 400 outside the limits, or 11% | missed |
| Its cost and p99 stay level, and so does the disk | All three were higher in the tenth generation than in the second, before which nothing had expired. The stores still grew. | not shown |
| 55 million instances for each GiB; 600 bytes for an ended shipment | not run | |

## What we got wrong, and what is open

- **We chose rates from short runs.** Those overstate what two minutes hold, as Zeebe's protocol and the large nodes show.
- **We ran three clusters at once in rounds 7 and 8,** to fit the seasons in, and the host was busy just then. That cost the second hold of ten minutes, and probably the season at 900.
- **A busy host does not explain every miss.** Rounds 1 and 11 had quiet hosts. We suspect the shared disk, but took no profile. Nor can these runs rule out that `8da50803` has a worse tail than `469c4d0e`, though its CPU time is about the same.
- **Next,** hold `e1cea631` for ten minutes with one cluster on the machine, at 10,800 and, if that misses, at 9,500. [Its runs of two minutes](#469c4d0e-and-e1cea631-in-turn) showed no worse tail than `469c4d0e`.
