# A second check of the operator's tools at 7db3989f

This is the report of an independent check. Its finds have entries in [bugs](../bugs/README.md), which say what has become of them. Most of its scripts are not in the repository.

All runs used the unchanged programs as separate processes on loopback, on four cores of a busy machine. Partitions were made by TCP proxies (`--advertise`).
S3 was the Versity gateway, and the export went to PostgreSQL 15.
Each prints DEFECT STANDS and exits with 1, and holds with `CONTROL=1`. Causes are from reading, unless it says otherwise.

## Finds 1 to 4: `recover --gone` commits the survivor's uncommitted entries

These have one root, and take only the runbook "Half of a cluster is lost". A leader is cut off, and logs a few requests before it steps down. They get 504.
The other two nodes elect a leader, put **other entries at the same indexes**, and are then lost. The survivor goes on alone and commits its own tail, *before* the entry that records the loss.
The repair assumes that the survivor's log is a prefix of the lost history. It is not, so the tail is given the commit numbers, keys and catalog versions of lost writes.
The first load run with `recover` met it by itself.

A fix must put the rollback point, and the skipping of keys, at the last entry that the survivor *knows* to be committed. The tail cannot simply be dropped,
since it may also hold acknowledged writes. A pause in place of the cut left no tail in one run (`FAULT=pause`).

### 1. survivor-tail-swallows-message (loss and twice; R39, R24, B2)

`CASE=message survivor_tail_swallows_input.py`, with six nodes. Message A gets 504 at the cut-off leader. Message B is acknowledged by the other side, and reaches instances on
nodes that never fail. After the recovery the client repeats both, as the runbook says, and both get 200. **Those instances never get A, and get B twice:** their journals have
`first, B, B, C`. It hit 10 of 10 such instances. It showed in 2 of 2 runs.

A has got B's key, as the answers show. So the reconciliation (internal/shard/messages/lost_deliveries.go) takes the journals' B for deliveries of A, and B's repeat is new.
`KeptBlocks` is noted after the tail (internal/shard/loss_repair.go:145). With signals (`CASE=signal`), A and B also share a key, but each arrived once.

### 2. survivor-tail-stops-recovery (crash, hang; R22, O51)

`survivor_tail_forks_catalog.py`, with six nodes. The catalog's cut-off leader logs a deployment. The other side acknowledges another, which the other nodes cache.
`recover --gone` then **makes the survivor exit, at each of three attempts.** The catalog and the shards that are left on that node stay down. Its last words tell the operator to move its data folder
aside, which has **the only copy of those shards** (14 of 30 old instances). I tried no way out but restarts and repeats. It showed in 3 of 3 runs.

The version poll gives the survivor's cache the lost change. Its group then applies the tail under the same version ("it belongs to another history", internal/cluster/catalog/summary.go:28), and `stopOnFork`
(internal/engine/engine.go:563) ends the node. The log confirms that. Steps 2 and 3 of catalog/lost_changes.go run only after the tail.

### 3. survivor-tail-reuses-keys (wrong; R24)

- `CASE=key survivor_tail_hides_loss.py`: a worker has the job `reject` from the lost side. Its result gets 204 in place of 404, and **completes the job `pay`, which nobody has done.** It showed in 2 of 2 runs.
  It also shows with `FAULT=wipe`, where the two nodes return on empty disks and `recover` has no `--gone`, so a fix must cover that path too.
- `survivor_tail_reuses_definition_key.py`: a start by the acknowledged key of the process `charge` starts the process `refund`. It showed in 2 of 2 runs.

`noteRollback` (internal/shard/loss_repair.go:101) and `skipKeysIfDue` (internal/cluster/catalog/lost_changes.go:100) skip keys only after the tail has taken its own.
This brings back recover-reuses-job-keys of `41c8fb7b`.

### 4. survivor-tail-hides-loss-from-feed (wrong, crash; C27, C28, C29)

`CASE=feed survivor_tail_hides_loss.py`. A reader that has read the lost side gets **no 409.** Even with `acceptLoss` and `lastKept`, it keeps events that were taken back, and never gets the tail's. It showed in 2 of 2 runs.

In 3 of 5 load runs with a recovery (`ISOLATE=1 PLAN=recover disasters.py` aims at it), `export postgres --accept-loss` exited with `duplicate key value violates unique constraint "millrace_events_pkey"`, also after a restart and after a later restore.
In one, the database confirmed the cause. It had the lost side's commits 1509 and 1510, the shard had others under those numbers, and `lastKept` was 1510.
`Rollbacks` gets `LastChange` after the tail (loss_repair.go:105). Watchers do get their 409 (`CASE=watch`).

## Other finds

### 5. stalled-look-hides-promotion (loss; R32)

`stalled_look_hides_promotion.py`. The primary's link to S3 fails silently for 4 s, in which the standby is promoted. The old connections stay dead, as behind a NAT, but new ones work at once.
The primary **went on for 47 s after it could reach the storage again,** and acknowledged 192 starts that were lost. It showed in 2 of 2 runs. It is a neighbour of cut-off-primary-loses-writes, but a fix for that may not cover it.

`watchSuccession` (internal/engine/succession.go:39) looks once at a time, and that look has S3's limit of 50 s (internal/storage/s3/s3.go). Only the look at the start is limited to 2 s. Each should be, on a new connection.

### 6. repeated-erasure-leaves-child (security, wrong; A55, O51)

`repeated_erasure_leaves_child.py`. An accepted loss brings back erased spread children, while their parents' shards have lost nothing. The client repeats the erasures as the runbook says, and gets 204.
39 of 39 such children stay readable, with the parent's variables. The parent's journal, which named them, is gone. It showed in 2 of 2 runs. In the control, the parents' shards have lost the erasure too, and the repeat removes all.

`Eraser.Apply` answers a repeat from its record (internal/shard/erasure/erasure.go:67), and the repair asks only running children about their parents (`announceWaits` in loss_repair.go).

### 7. repeated-signal-skips-losing-shard (loss, wrong; B3, O51)

`repeated_signal_skips_losing_shard.py`. An accepted loss takes a signal from some subscribers, while its name's shard has lost nothing. The repeat gets 200 but never reaches them (13 of 24),
and **the signal's status says `complete` and `delivered: 24`.** It showed in 2 of 2 runs. A load run lost seven signals so. In the control, the name's shard has lost it too, and the repeat reaches all.
The manual says that a repeat "passes over the shards that had it", which a reader will take for those that still have it. Messages are delivered again in this case.

`remindAfterLoss` (internal/shard/signals/repair.go:99) sends only a reminder, which `reportAgain` answers although the shard has no record of the signal.

### 8. unfinished-full-backup-blocks-standby (hang; R28, O51)

`unfinished_full_backup_blocks_standby.py`. If the region is lost during a full backup that began after the last point, the runbook's new standby never loads a point, and `promote` is refused, although all points are whole.
It showed in 2 of 2 runs. The error names the backup, and `--restore-at` should be a way out, which I did not try. `discover` (internal/cluster/standby/primary.go:87) uses `backup.Choose`, although a standby follows only points.

### 9. restore-drops-audit-entries (promise; S20)

`restore_drops_audit_entries.py`. After a promotion, `millrace audit` has lost the entries of full backups and of the catalog's accepted losses, which it is to list for good. It showed in 2 of 2 runs.
`ResourceChanges` (internal/cluster/catalog/restore.go:59) clears the fields by which `describe` knows them. This was a lead of the last check.

### 10. restore-from-s3-passes-budget (promise; O6, R11)

`restore_from_s3_passes_budget.py`, which takes 2 GB of disk. A backup of 654 MB, with 10 shards and 25 points, is restored from S3 onto a node with a budget of 256 MiB. The node takes 647 and 628 MiB (2 of 2 runs),
against 194 MiB for the same files from a folder. A container with twice the budget would be killed, which I did not run. After the chains had been merged, it took only 192 MiB.

Each open file buffers 2 MiB (`rangeBytes` in internal/storage/s3/s3.go), a chain has up to about a hundred files, and a node loads all its replicas at once. The budget has no say in any of that.

### 11. backup-has-half-a-batch (promise; R2)

`backup_has_half_a_batch.py`. A point that is taken while a batch cancellation is created has it on some shards only. The restored cluster cancels 4 of its 12 instances, and it stays `CREATED`.
The manual promises that a write is "included completely or not at all". It showed in 2 of 2 runs, and not in an earlier one with fewer operations. By reading, a repeat of the request completes it.
The coordinator writes to each shard by itself (`spread` in internal/frontend/batches.go), and nothing but a client finishes that.

## What held

`disasters.py` made eight runs with 24,307 writes on three to five nodes. They were starts, messages, message starts, signals, erasures and batch modifications that were suspended and resumed, with spread calls and
instances old enough for segments. The faults were kills of one or all nodes, pauses, partitions, wipes, added nodes, drains, full backups, and S3 that hung or refused. The checker compared the clients' record with the journals,
the searches, the counts and the export. A mistake of mine spoiled its rule for message starts in the first two runs.

- Four promotions and two restores from S3 had every write from before their time, and repeats took effect once. That includes arbiters, two cores a node, and a promotion after a promotion or an upgrade.
- The export equalled the journals after those, unless find 4 had stopped it.
- Two rolling upgrades from `a46fcb10` under load lost nothing. One then got arbiters and went through `recover --gone`. In that one, the export lacked `INSTANCE_ERASED` for 105 instances.
  The five that I looked at had ended before the switch, so I took them for erasures of the earlier release, and the checker now allows those.
- Six recoveries, with segments and twice with arbiters, showed only finds 4 and 7, and the incidents of lost calls that the manual allows. Each `recover` exited with 0.
- In every batch operation, each instance had exactly the turns that it was due, and the counts agreed.
- With S3 hung throughout and a full backup begun, a node joined and another was drained in 57 s. No start failed or took 2 s, and points resumed afterwards.

## Leads that I had no time for

- Other things that the tail of finds 1 to 4 can share with the lost history: the keys of children and user tasks, the serials of envelopes, and in the catalog the ids of moves and members. A cut during growth needs no client to make a tail there.
- By reading, find 6 also leaves the documents of an erased instance, if only their shard has lost the erasure.
- By reading, a standby that `--restore-at` holds stays healthy after its point has been pruned, and its promotion is then refused.
- By reading, merging 32 files of a chain in S3 has the buffers of find 10 on a running primary, for all its shards at once.
- Not run: power cuts and real reboots, upgrades from versions 1 and 2 or with relays, webhooks across the switch, TLS, documents in S3, the export to Kafka, and the earlier leads on statistics and on the feed after expiry.
  This machine has neither `nft` nor `netem`, so no packets were dropped.

