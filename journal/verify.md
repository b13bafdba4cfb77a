# A checker that does not trust the engine

Date: 2027-01-01
Status: current, and extended by [aimed verify](2027-01-01-aimed-verify.md)

**The problem.** Most promises are about order and time: a signal is owed to a wait that was open, a
message to one that opened in time, a timer is neither early nor late. The journals have times, but they
are the engine's, and a checker that believes them cannot catch a wrong clock.

**What was chosen.** Each event gets an interval from what clients alone saw: after its cause was sent and
after any read that lacked it; by the first acknowledgement, read or job that showed it. Nearly every rule
is then a comparison of intervals. The engine's stamps are used only against it.

Giving whole histories to Porcupine was considered and not built. A journal already fixes the order of an
instance's events, so there is nothing to search, and "not linearizable" says less than "this read missed
that event". Porcupine gets the two places where no journal has the order: business ids and message starts.

Liveness is a table of 50 ms ticks made from the fault log. With overlapping faults and grace periods that
run only while a replica can reach its fellows, a table is easier to get right than arithmetic on intervals.

**What was wrong at first.**
- The checker called every 504 with a live majority a failure to ride out a change of leader. Seed 12 had
  four, each given within a second to a start that competed for a business id. A forward had been lost, and
  the contract then forbids a refusal. For a while a prompt 504 was allowed there. The engine has since made
  such refusals final, and the allowance is gone.
- It guessed how journals show a message start, the inbox and a job's back-off, and now follows docs/models.md.
- It ignored the engine's stamps while any clock was wrong, and so reported 947 ms as the greatest lateness of
  a run in which a majority was paused for 8 s. A stamp now counts whenever it is not in the future.
- `net/http` sends a request with an `Idempotency-Key` again by itself when a connection breaks. That would
  have recorded an unknown outcome as a refusal, so it is switched off.

**Cost.** Six minutes at `--rate 300`, as many stories as an hour at the default rate, left 180,349 instances
and a record of 918 MB. On eight shared cores, reading the cluster back took 77 s, and the check 16 s and 3.2 GB.

## Children, start events and views

**The feed is the witness.** Nobody knows the key of a child, or of an instance that a timer starts, so nobody
reads it in time. A consumer of the change feed sees every event within about 250 ms, which bounds all of
them from the outside, and tightens the older rules too.

**Views are stalled by the clients,** not by the injector. That works on any cluster, overlaps every other fault, and
leaves each seed's order of faults as it was. It excuses no deadline.

**What was wrong at first.** An id that begins with `~` was taken for a throw's, but nodes make up such ids too.
And the stalling client once addressed the leader of a shard that had none, and waited for it until the run gave up (seed 102).

## Reviews of changed tests

Each was judged by someone who had not written the change.

| change | verdict |
|---|---|
| A skipped sync always loses its writes (`6cfd888`). | As strict. Only the sabotaged run skips syncs, no random draw moves, and it must still be caught. |
| `dead-shard-refuses-nothing` and `live-shards-keep-pace` need their cases in a script, not in the seeds. | As strict. A violation still fails any seed. The 500 seeds gave them no case, and the script must have some in each run. |
| That script sleeps 5 s before its kills (`b4fa3bf`). | Stricter. Without the sleep the engine passes too, but the first of those rules has no case. |
| The shard's observer keeps holds by shard (`8cf8748`). | Stricter: one shard's release no longer hides another's hold. |
| The scripts show only releases of replies that were held (`8cf8748`). | As strict. The five lines that went were about replies never held; an early or missing release still shows. |
| `verify` judges a key by the replicas that held it at the time (`6b87bf3`). | The same without moves. With them it is stricter than before, and both groups must be live only around the hand-over. Nodes that joined got no requests; now they do. |
| `TestFamilies` gave half of its 100 seeds to a twin with moves (`84b019f`). | **Laxer.** Seeds 51 to 100 passed, and are back. |
| A lone founder gets a longer `--join` list once others join (`06370c0`). | **Laxer than the contract,** which says that the same line restarts a wiped node. The engine only warns, and [growth.md](../docs/growth.md) says so. |
| A hand-over's disks are harmed only when all groups have three replicas (`06370c0`). | Sound: otherwise one disk need not be a minority. |
| Only one replica skips at a time, now for each group (`4aac69a`). | Sound: the limit is one of each shard, and the workload grew. |
| Random models also send messages early (`83b77ff`). | Stricter. It adds to the workload and keeps the check of coverage. |
| "No row left" exempts the view's new table, and two tables of a moved shard (`5a82966`, `b7dc3dd`). | As strict. The first replaces the old exemption, and the others apply only with moves. |
| The families wait 6 s before their tickers are deleted (`c49ae9e`). | Sound: the old rule demanded a turn that was not yet owed. A ticker must still fire, and stop within 5 s. |
| A shard counts as down only in ticks that faults cover wholly (`69f9f78`). | **Laxer,** though the old rule was wrong to overlook a gap between faults. It also excused up to a tick at each end of a fault, and two faults that overlap within a tick, and took cases from `live-shards-keep-pace`. Three planted violations passed. The old rule is back, less only the cases that the faults' exact times refute, and scripts keep the three. |
| 22 rules need no case in the simulation's seeds (`69f9f78`). | As strict. All came with that commit, none has a case in any of the 666 seeds, and a violation of one would still fail a seed. Each must reject a planted violation. But no test demands that a real engine gives each of them a case: `verify` asks that only of each promise. |
| A shard counts as down by the exact times of its faults (`1c41085`). | Stricter. Three planted violations pass the rule before it, and fail this one. |
| The longer `--join` list is kept only for a founder with a bad disk and no note of its members. | Stricter than before. It still excuses a wiped and rebooted founder that no member can reach. |
| The families' odd seeds wait for a signal in the child. | **Another workload** for half of the seeds. They now run both ways, which a second reviewer found as strict. |
| `ids-spread` allows what the exact binomial tail allows (`3949e9d`). | The same for large shares, stricter for those under one id, and **laxer** for those of a few, where the old limit rejected a fair hash and cannot come back. A hash planted to crowd a quarter of the names failed two of 120 seeds by either rule, one of them the same, so neither is the guard against that: `TestSequentialNamesSpreadEvenly` is, and fails. |
| A drain that could not be cancelled must be carried out, and is cancelled then (`3949e9d`). | Stricter about the drain, but **laxer** about the layout that it leaves, which `replicas-apart` no longer saw. Each shard of that layout must now have its replicas too. |
| `signal_detour` no longer expects a second content for an id to be delivered (`6ea4a88`). | As strict: the promise changed, and the output is still exact. Delivering it, with or without declining, fails this script and `signal_id_contested`. Acknowledging it fails the latter. |
| `TestOnlyOneReplicaIsHollowAtATime` stalls the snapshots that it used to outrun (`ac6272e`). | As strict. A leader that lets a second replica skip, and one that ends its cover too soon, each failed all three seeds. |
| The simulation's beat wanders from 2 to 20 ms, not from 3 to 14 (`d4d3909`). | Sound: that is the engine's new range, and holds the old one. It hid nothing: at that commit the 666 seeds pass with the old range too. |
| The link's tests send frames, not gRPC's pieces, and the mesh's first round waits for nothing (`d4d3909`). | As strict. The case that went, a piece that overruns its frame, cannot be written any more. An ignored checksum and a message that skips its round both fail. |
| Three quarters of the seeds, and two of each script's three, ran with patches (`be41a59`). | **Laxer.** A follower that takes rows cannot show that it would have made others. A planted row that differs between replicas failed 16 of 20 seeds without patches, and 12 of 20 with them. All the old seeds run without patches again, and as many new ones with them. |
| `TestQuietStoreKeepsFewFiles` allows 11 files, not 7 (`30d1c36`). | Laxer, but no fault test: the bound follows a deeper level 0. |

Two failing seeds went away only because later commits shifted them. Seed 388 was the checker's fault: it took a node for
stopped through a gap of 51 ms between two pauses. A shard now counts as down only by the exact times of its faults, and a
script keeps the case. Seed 131 with moves, at `b7dc3dd`, was the engine's: a wiped node said that it was ready
between the end of a shard and the fork of its heir. With `c49ae9e` applied there, that seed meets the same wipe and holds.

## Three seeds with moves

**11738 broke `ids-spread`:** one of 19 shards had 7 of 48 business ids, where its share was 1.14. The rule allowed five standard deviations,
meaning 3 false alarms in ten million. But a fair hash deals such a shard 7 or more 1,400 times in ten million, and ten thousand seeds
have far more such shards than it takes. The old limit stays. A count above it passes only if the exact binomial tail at that same level allows it,
which matters for shares of a few ids. Shards whose share is under one id were not judged, and now are.

**29443 and 65002 broke `replicas-apart`.** In both, no node was running when a drain was to be cancelled, and the simulation dropped the order.
The rule is unchanged. Once the faults are over, such a drain must have been carried out; then it is cancelled, and the rule applies. Up to
there every run is as it was. The new demand failed 29443 again, and this time the engine was wrong: it had accepted a drain that could never end.
