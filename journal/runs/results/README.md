# Reports from separate machines

This folder has the raw reports for [Scaling](../performance.md#scaling), for the bursts on 12 machines on
that page, and for the runs on separate machines in [testing.md](../tests.md#long-runs). Machines are
identified by number. The `raw` histograms have been removed from the benchmark's reports.

| files | what they are |
|---|---|
| `score-N-*` | Searches for the score on N nodes, with every probe and full-length trial. |
| `flat-one-N-*`, `flat-four-N-*`, `two-paths-*` | [Searches with the overlay](../performance.md#with-the-overlay) on N machines of one or four cores. `flat-unfinished.txt` has the trials of those that left no full report. |
| `flat-overload-*`, `flat-signals-*` | Overload and narrow signals on those machines. |
| `two-cores-N-*` | [Runs of the second release](../../2027-01-08-flat-to-400.md) on N machines of two cores. The generators were told of one core for each, so `serverCores` and the figures for a core were corrected afterwards. Those of 400 lack `nodeLoads`. |
| `crossings-*` | [Runs with three crossings](../../2027-01-08-three-crossings.md) on machines of two cores. The designs are numbered from 0, in the order of that entry's table. |
| `tail-*` | [The scores and nights](../../2027-01-08-the-tail-at-scale.md#the-scores) since leads avoid nodes that are held up. |
| `busy-hosts-*` | [A repeat on 12 and 48 machines](../../2027-01-08-flatness-repeated.md) whose hosts were busy. `scripts/plot-scaling.py` draws a chart from these scores and those of `tail-*`. |
| `version-4-*` | [Cluster version 4](../2027-01-10-version-4-on-separate-machines.md) on 12, 48 and 400 machines, one report a line in the order of the runs, without `nodeLoads`. The last six of `version-4-12-eight-cores` are of `a46fcb10`. A run that was stopped has only its first generator's figures. |
| `triple-*` | A storm, a fan-out and a loss of power on 12 machines, with the verdicts of `verify`. |
| `protocol-*` | Two searches on one machine, through Zeebe's calls and through the batching stream. |
| `night-400-*`, `night-48-rehearsal.json` | [The peak night](../performance.md#the-peak-night), with the verdicts of `verify`. An address is a machine and a node on it. |
| `probes-400.txt` | The probes of the unfinished search on 400 nodes. |
| `overlay-*`, `hold-48-overlay.json` | Searches and a hold with the overlay. |
| `batch-*`, `by-variable-1.json` | [Batch operations and indexed variables](../performance.md#batch-operations-and-indexed-variables), on one machine. |
| `failed-*` | The two searches that gave no score. |
| `equal-*` | The same 48 machines at one rate, as four clusters and as one. |
| `signals-N-*` | `bench signals` at a given rate, and the log of each search. |
| `growth-*` | 12 nodes growing to 24: during the moves, at the same rate after them, and their score. |
| `bursts-M*` | The timer storm and the signal fan-out of [workloads.md](../../../docs/benchmarks.md#the-workload) at M times their size, with a loss of power. |
| `verify-N*` | Verdicts and fault logs on N machines, and the reports of the shipments that ran at the same time on 24 machines. |
| `verify-12-version-4*` | The verdicts, fault logs and controls of [faults on twelve machines](../2027-01-10-faults-on-twelve-machines.md), in the order of its runs. |
| `verify-5-round-2.txt` | The verdict on five machines at `eb6de02`. |
| `verify-hour-*` | Verdicts of an hour of `verify` on five nodes with seed 1639923477. |
| `calibration.csv` | The speed of each machine, as the milliseconds for 1,500,000 stores into a Python dictionary, best of three, at up to six times in an hour. Machines 60 to 63 ran the generators. Machine 2 was replaced before its times were collected. |

`one-machine.json` has the main fields of each run on the 32-core EPYC, rounded. The full reports of those runs were not kept.
