# Keeping the slowest machines from deciding

Date: 2027-01-10
Status: current, except that `--weigh-every` is [off again](#the-default-on-review)

[On 400 machines](runs/2027-01-10-where-the-time-goes-on-400.md), the slowest cell set the capacity, and the slowest follower ran entries instead of taking write sets, and fell 47 s behind.

## Why that follower ran entries

Its write sets existed: its leader sent about 140 MB of them once the load had ended. Its delay grew by a second in each second from the start of the overload, so one batch was being applied all the while.
A follower that had waited 700 ms for a write set handed its apply loop all the entries that it had, up to 4 MB for each shard, and those cannot be taken back. On six shards and a quarter of a core, that is about 40 s of work.
This is our reading of its counters. The simulation shows the same once a slow node's links are late.

1. **A follower is handed only what it can run in half a second.** That rule used to hold only while it was catching up. A late write set now replaces the rest.
2. **One whose apply loop has lately been 2 s behind waits 3 s for a write set,** while it hears a fit leader. Running entries is meant to keep a follower fit to lead, which this one is not.
3. **One whose apply loop is mostly idle may be 3 s further behind** before starts are refused for it. It is late and not slow, so refusals would not help it.

These are three seeds of `TestASlowFollowerTakesWriteSetsThoughTheyComeLate`, in which a node has a tenth of the speed, and about 4,000 starts are offered.

| | Late links: entries by write set | Worst lag, s | Refused | Late answers only: lag, s | Refused |
|---|---|---|---|---|---|
| Before | 71 to 80% | 22 to 39 | 580 to 1,026 | 17 to 25 | 224 to 254 |
| With 1 | 96 to 97% | 3.4 to 16 | 444 to 916 | 1.2 to 11 | 73 to 278 |
| With 1 and 2 | 97 to 99% | 2.9 to 3.3 | 672 to 911 | 1.3 to 2.0 | 25 to 120 |
| **With all three** | 99% | 2.8 to 3.5 | 0 to 16 | 1.0 to 1.7 | 0 |

The last row's build had other changes too. Three local nodes were then offered 9,000 shipments a second for 16 s, while one had a fifth of a core and stalled for 0.8 s every 4 s. Runs alternated on a noisy host.
The worst lag was 6.7 and 4.6 s without the changes, and 2.4, 2.5 and 1.8 s with them. Refusals were 30 and 8% against 17, 6 and 15%, which shows no gain. A third run without them gave no result within a minute, and we do not know why.

**Must a cell refuse for a follower that the quorum does not need?** It must if that follower is really too slow. Its lag would otherwise have no bound, and nor would the write sets that are kept for it.
"Try allowing a follower more loss while the other is level" gave every such follower 3 s more. That ended the refusals above too. But under a real overload the limit swung, the node was 12 to 16 s behind instead of 1 to 7,
and the goodput fell by about a tenth. "Try that allowance only for a follower that keeps pace" gained little, since late links make the pace look bad. "Try telling the leader that a follower is short of time", so that it would send without pacing, gained nothing.

## Which cells, and which shares

The options were first calculated on the 400 measured speeds. Cells were formed by the speeds of the idle machines, and judged by those after steal, during the hold. A cell was taken to carry the mean of its nodes,
unless the slowest could not follow. The figures are the capacity of the worst cell and of the one at the tenth percentile, as shares of the mean speed.

| | If following is 45% of the work | If it is 60% |
|---|---|---|
| Equal shares | 0.47 and 0.78 | 0.35 and 0.77 |
| Quick and slow nodes mixed, with equal shares | 0.47 and 0.87 | 0.35 and 0.80 |
| Cells as before, with shares by power | 0.63 and 0.87 | 0.48 and 0.83 |
| Cells of like speed, with shares by power | 0.65 and 0.88 | 0.65 and 0.88 |
| Mixed, with shares that take following for 65% | 0.69 and 0.86 | 0.52 and 0.83 |

So shares gain most, and on paper cells of like speed are safest. **We chose to mix all the same,** because the run itself contradicts that model's worst cells. The four slowest machines, at 0.27 to 0.36, had quick partners.
Their cells took 485 to 500 of 500, and 634 to 691 of 1,000, where the mean was 761. Most of the cells that refused most had two slow machines. What a cell accepted at 1,000 correlated with its mean speed by 0.68, with its second
slowest by 0.61, and with its slowest by 0.52. Three very slow machines together would also make every commit of their keys slow, and machines of like speed may share a host.

- A blank node runs the trial on all its cores for a second. Unless all newcomers are within a quarter of the usual speed, they get speeds, and new cells are mixed by swaps that crowd no zone or machine. So equal machines are placed exactly as before.
- The first shards have the sizes that [the planner wants](2027-01-10-weighed-cells.md), so there are no more of them, and nothing moves. A cell's share goes by the mean of its nodes, or by the slowest over 0.56 if that is less.
- A node with under half the speed of both partners is not preferred for any lead, and is last in line. The catalog goes to quick nodes. Nodes are borrowed across zones by their speed, without which one uneven layout lost 9%.
- `--weigh-every` is now a minute by default, except on loopback. It mends a first trial that fell in a slow moment, and follows a node to another machine. It no longer swaps nodes, which put the slowest together. In the planner's model that costs at most 0.01 of the capacity, in the layouts of that entry's table.

This is the percent refused by twelve simulated nodes with the measured spread, for three seeds.

| Starts a second for each node | 24 | 30 | 36 | 42 | 48 |
|---|---|---|---|---|---|
| Not measured | 0 to 0.2 | 3.9 to 4.9 | 4.5 to 6.1 | 5.4 to 7.1 | 4.8 to 6.2 |
| **Measured at the founding** | 0 | 0 | 0 | 0 | 4.9 to 9.0 |
| Equal machines, not measured | 0 | 0 | 0 | 0 | 0.2 to 0.9 |
| Equal machines, measured | 0 | 0 | 0 | 0 | 0 to 0.9 |

Six local nodes shared three cores by stop and continue signals. Two had 15% of a core and the others 48%, and without measuring the two were in one cell, which is the worst case. Runs took 12 s and alternated, on a noisy host. No answer was wrong.

| Percent refused | 4,000 shipments a second | 6,000 |
|---|---|---|
| Not measured | 1.6, 0.9, 13 | 6.0, 5.1, 1.0 |
| Measured at the founding | 0, 0, 0 | 4.0, 28, 2.8 |

An earlier pair, with 20% for the slow nodes, refused 7.8 and 0.9% at 4,000, and 2.8 and 8.1% at 6,500. So the rate without refusals rises, and nothing is gained once all machines are full.

## The default, on review

One flag had turned on two things with different evidence. The trial at the founding gained in the simulation, ended the refusals at 4,000 a second on local processes, and [ran on 400 machines](runs/2027-01-10-the-400-again.md).
The later weighing [lost three of four comparisons](2027-01-10-weighed-cells.md) on local processes, and that run on 400 machines was too short for it. It also splits shards for good, and copies while the cluster is busy.

So the trial stays on between machines, as `--weigh-on-join`, and `--weigh-every` is off again. Nothing new was measured for this. The price is that a trial which fell in a slow moment stands until an operator turns the later weighing on.

## What is left

- A trial on an idle machine does not foresee steal. The 400 idle speeds correlated by 0.85 with those under load, and the worst cell's slowest machine measured 0.46 and delivered 0.22. Only the later weighing sees that, after ten busy minutes.
- That later weighing makes an eighth more shards, and mostly lost on local processes when it was first tried. We did not measure it on real processes again.
- A slow follower still runs the entries whose write sets a former leader had kept, and one write set in 200 for the audit. Its checkpoints and compactions are unchanged.
- A restored cluster and a standby are founded without trials.
- [A slow node that is sent much of an overload](bugs/2027-01-10-slow-node-stays-behind.md) by a client that does not steer was not tried again, so that issue stays open.
