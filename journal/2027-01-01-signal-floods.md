# Signal floods

Date: 2027-01-01
Status: current

## The problem

Signals at twice the capacity of four one-core nodes, for 15 s, took the cluster down for over 8 minutes. `bench flood-signals` has that shape: 9,000 signals a
second to 2,000 names with 40 listeners each. Before this change it refused nothing, leaders handed over 136 times, and the run had not ended when we stopped it after 90 s. There were four causes:

- Nothing refused a signal.
- Each envelope, each commit and each write set walked or reloaded all unfinished fan-outs. So the more was owed, the slower it was delivered.
- A node took a late answer for a dead shard, and sent the signal to all shards a second time.
- Most deliveries were made as the envelope was applied. The backlog was therefore in the log, in front of everybody's requests.

## What we did

**The fan-outs are indexed** by name, signal and blocking instance (`shard/signal_fanout_list.go`), and are loaded at their first use. A replica that takes write sets never loads them.
A new leader reads them once, and admission bounds how many there are. Names take turns, where the oldest fan-outs used to go first.

**The shard of a name refuses** a signal while a shard in its directory is busy with that name for more than another second (`shard/signal_admission.go`). The refusal is decided while the command is applied,
after its request id has been looked up, so the repeat of a stored signal gets its first answer. A refused signal is in the Raft log, but in no row. A thrown signal stays in its outbox instead.

**A fallback broadcast needs silence.** After 0.75 s the node sends the name's shard an empty command, and any answer to that shows that the shard is alive.

**Envelopes have topics:** the calls of one process, or the signals of one name. A refusal postpones only its topic, and a light topic passes a window that others have filled.

## What we tried

All figures are from single runs of `bench flood-signals`, on a machine that was heavily loaded with other work. "Last delivery" is when a client saw a sampled signal complete.

| Version | accepted a second | last delivery | bystander's timers seen late by | bystander's worst p99 |
|---|---|---|---|---|
| Indexed lists, and refusal by the age of a name's oldest fan-out | 742 | 29.1 s | 21.9 s | 25,117 ms |
| No first batch while the shard is behind | 3,278 | 12.0 s | 1.0 s | 391 ms |
| A turn goes on to the name's later fan-outs | 3,323 | 8.0 s | 0.8 s | 416 ms |
| The wait is predicted from estimated costs, with 1.5 s allowed | 3,832 | 5.7 s | 0.5 s | 253 ms |
| 1 s allowed (two runs) | 3,395 and 3,172 | 4.7 and 5.2 s | 0.7 s | 318 and 344 ms |
| The same with fair queueing in front of the log (two runs) | 2,400 and 2,448 | 6.1 and 8.4 s | 0.8 s | 338 and 458 ms |
| A busy name is also charged for the other names' turns | 2,285 | 5.2 s | 1.2 s | 416 ms |
| The same with fair queueing, which is what we kept (two runs) | 2,224 and 2,853 | 4.7 and 3.5 s | 0.5 s | 322 and 286 ms |

We had expected the first row to be enough. But with ten listeners of a name on each shard, the first batch of eight made most deliveries, so the fan-outs stayed short while the log grew long.
Age alone also came too late: by the time the oldest fan-out was 1.5 s old, several seconds of work had been accepted. And a name that came out of its refusal took several more signals
before the next receipt stopped it, which the last two rows prevent.

These were weighed only on paper:

- *Counting unfinished broadcasts at the name's shard.* A shard that is down keeps the count high, and P3 wants the others to get their signals meanwhile. A split would also have to divide the count.
- *Counting subscriptions as they open.* That is one more write for each wait of the main job. Counting them when a fan-out is left unfinished costs little beside delivering to them.
- *A ping as the sign of life.* A leader answers pings while its followers' disks are stuck, and then the fallback is needed.

## What is left

- The bystander's p99 was above its limit of 250 ms in every run, and the last delivery is close to its 5 s. Neither has been measured on a quiet machine.
- The first burst of a name whose cost is not known yet is limited only once the first receipt has come, a round trip later.
- An instance that throws signals is not slowed, so its outbox can grow without a bound, and those signals miss their 5 s.
- The outbox is ordered by slot, so a scan has to pass over postponed envelopes. It reads at most 32,768 of them a second for each shard. An envelope whose first attempt failed can wait behind that.
