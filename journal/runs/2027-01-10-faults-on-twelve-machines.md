# Faults on twelve machines

Date: 2027-01-10

## The questions for separate machines

Cluster version 4 changed the time, the log, the transport and the store, and has met faults on one machine only. There, a killed node keeps its page cache, and all nodes share one oscillator and one kernel.

1. Does everything that was acknowledged outlast a loss of the unsynced writes of one machine, of a quorum, and of all?
2. Do the promises about order and timers hold when each machine has its own clock, and that is stepped?
3. Do they hold when a real network drops packets, in one direction or both, and when a disk is slow or a machine is replaced?
4. Would the checker notice a missing fsync?

Twelve nodes relay for each other and form several cells, so twelve machines and one for the clients can answer these.

## The answer

**Every promise that `verify` examined held in all five runs, and both controls were caught.** No node stopped by itself or logged an error. The runs had 365,925 instances, 1,021,418 writes and 21 losses of power, of which 9 hit every running machine.

## Method

Three virtual machines had eight cores, and so three lanes each. Nine had two cores. They formed four cells and 42 shards. A thirteenth ran the clients, and was never harmed.
Each run founded a new cluster. The nodes had default flags apart from their addresses, `--machine`, `--expect` and `--insecure`. The machines were held for 40 minutes, or 33 core-hours.

```sh
millrace verify --address … --seed SEED --duration … --rate … --clock-skew 10ms --data run --record-only
millrace verify --check run/record.jsonl --fault-log faults.jsonl
```

- **A loss of power** killed a machine's programs and dropped the unsynced writes of the disk that held `--data` and `--state-dir`. The kernel ran on, so we deleted the high-water marks, as a reboot does.
- **The log is written with direct I/O, and such writes outlasted those losses whether or not they had been synced.** So a run with direct I/O tests the store's syncs, but hardly the log's. In run 3 a seccomp filter refused `O_DIRECT`, as some file systems do, and the unchanged program fell back to the page cache.
- **Clocks** were the machines' own, stepped with `clock_settime`. There was no NTP, and they drifted by up to about 45 parts per million. We set them by the clients' clock every 100 s or so, and they were then at most 6 ms off.

## The runs

Lateness is that of the latest timer whose shard had a live quorum. [results](results/README.md) has the verdicts and the fault logs, as `verify-12-version-4*`.

| Run | Build, seed and load | Faults | Instances | Lateness | Verdict |
|---|---|---|---|---|---|
| 1 | f6ac5073, 761001, 80 stories a second for 370 s | Losses of power: one machine, two of a cell, two of the catalog, and all twice. Three partitions and two one-way ones. Pauses of a node and of a cell. A disk at 20 operations a second. | 105,643 | 1,067 ms | held |
| 2 | f6ac5073, 761002, 80 for 330 s | Each of the catalog's clocks in turn: an hour ahead, an hour behind, 1.5 s ahead. Eight steps of one clock in 16 s. One wrong clock in every cell at once. Steps during a partition and a pause. One machine came back from a loss of power a day ahead, and all came back with one clock an hour ahead and one an hour behind. A machine of the catalog was destroyed and replaced. | 97,301 | 503 ms | held |
| 3 | f6ac5073 without direct I/O, 761004, 40 for 260 s with `--own-only`, beside 4,000 shipments a second | Nine losses of power. Four hit all machines: one of those while a replica of each cell was cut off, and one while all disks were slow. One hit a cell 1 s after it had started again from another. After one, nine machines kept their marks. | 47,242 | 1,013 ms | held |
| 4 | f6ac5073, 761005, 60 for 410 s | A large machine was dead for six minutes, so its shards moved away and back, in 72 moves. Meanwhile: 10% of packets lost, two slow disks, a cell cut off, the catalog split three ways, a one-way cut, a node cut off, pauses of one node and of all, and losses of power of nine machines and of all. | 92,242 | 1,026 ms | held |
| 5 | 7b3af7e1, 761006, 80 for 85 s | All clocks 1 s behind, one an hour ahead, a one-way partition, and losses of power of all and of a cell. | 23,497 | 1,000 ms | held |

In run 3, `bench shipments` made its own check. It completed all 977,205 shipments that were accepted, and found none lost, doubled or wrong. It missed its limits on latency and refusals, as it must during outages.
Counting outages, the latest timer of any run was 12.0 s late. No run was repeated or left out.

## The controls

| Control | What the checker found |
|---|---|
| f6ac5073, seed 761003. As in run 3, but the filter also made every fsync do nothing. All machines then lost power. | 47 rules were broken. `acknowledged-durable` failed in 4,079 of 17,841 cases. The nodes had noticed too: 37 of the 42 shards waited, and said that acknowledged writes might be gone, until we ran `millrace recover --accept-data-loss`. |
| 7b3af7e1, seed 761007. All twelve clocks were 1 s ahead from the founding, and the fault log did not say so. | 9 rules were broken. `timer-never-early` failed in 213 of 217 cases. This is the stated limit `most-clocks-wrong`. |

## Not checked

- Real reboots, with a new boot id and a new monotonic clock. Torn blocks, and a disk's own cache.
- A loss of power in the middle of a move. In run 4, one came just before the moves away, and one just before the moves back.
- Most clocks jumping by over 2 s, and frozen machines.
- Arbiters, zones, TLS, backups, upgrades and the second checker. `/readyz` was not watched, since `verify` does that only in its aimed schedule.
- In no run did these rules have a case: `definitions-never-go-back`, `definitions-name-position`, `message-starts-deployed`, `waiting-says-why`, `disks-back-end-wait` and `reboot-beside-dead-goes-on`.

One blemish showed. The warning that a clock has jumped has the key `node` twice, first for the node that writes it and then for the clock's.
