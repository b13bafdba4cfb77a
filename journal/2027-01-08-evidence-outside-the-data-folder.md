# Evidence outside the data folder

## The problem

Four known losses each had a proof that no fix exists: two runs look alike to the node, and one of them must go on. A review found that each proof
assumed that more is set back than usually is. People restore a data folder or a volume far more often than a machine with its flags.
So a node now uses whatever was not restored, and only to make a replica wait. Evidence that is missing or stale leaves it as safe as before.

| Loss | What is not restored | The limit that remains |
|---|---|---|
| [two-older-copies](bugs/2027-01-02-two-older-copies.md) | `--state-dir` | It is restored too, or there is none. |
| [lone-founder-goes-on](bugs/2027-01-02-lone-founder-goes-on.md) | `--join` and `--expect` | The flags name no other node. |
| [machine-restored-with-mark](bugs/2027-01-02-machine-restored-with-mark.md) | The hypervisor's generation counter | The machine has none that the node can read. |
| [two-restores-share-keys](bugs/2027-01-02-two-restores-share-keys.md) | The backups' storage | The restores share no place that they can write. |

Only the first needed a real choice, because it is on the path of every write.

## What to keep in `--state-dir`

| Option | Verdict |
|---|---|
| A copy of the receipt, with the chain value | Rejected on paper. One boot on a wrong folder overwrites it, and the true disk then looks like a stranger. |
| A second high-water mark, synced | Rejected on paper. It remembers displaced logs, but spans sectors, so a loss of power can void it just when it is needed. |
| Each group's last entry, in a record of its own | **Chosen.** A replica that abstains writes nothing, so a true disk is accepted again without any further rule. A torn write leaves each record true. |

Votes are left out, since a replica moves past all its peers' terms after any reboot. Idle batches therefore write nothing there.

## What it costs

A batch with entries has a third sync. `BenchmarkBatch` in `internal/raft/wal` writes one entry of 1,000 bytes a batch. These are five alternating
runs on one shared virtual disk, with the median first. The second column is a separate change: zeros are written ahead in a new segment,
because preallocation keeps a file's size and each batch had to sync a new one. That gain ends once segments are recycled.

| ms a batch | Without zeros | With zeros |
|---|---|---|
| Two syncs | 0.52 (0.48 to 0.55) | 0.40 (0.35 to 0.44) |
| Three syncs | 0.77 (0.63 to 0.79) | 0.60 (0.55 to 0.64) |

The main job pays too. These are alternating runs of `bench shipments --residents 5000 --duration 15s` on three nodes of one core, on a busy machine.
`--trust-disks` turned the third sync off. The runs are short and noisy, but suggest 5 to 10% more CPU time.

| Shipments a second | µs of CPU each, with two syncs | With three |
|---|---|---|
| 2,500 | 668, 707, 643 | 742, 769, 704 |
| 8,000 | 336, 310, 313, 347, with no start refused | 369, 287, 360, 353; two runs refused 2% and 4% of the starts |

Syncing the lasting receipts in place of the log's own would cost nothing, but a damaged end could then pass for a torn one once `--state-dir` is lost.
A sync once a second would be free too, but would miss copies from the last second before a loss of power. Safety comes first, so it was not built.
The real risk is a `--state-dir` on a slower disk than the data. The manual says so, `--trust-disks` skips the sync, and the Helm chart leaves its second volume off:
small cloud volumes are slow, tools that restore a namespace restore both, and a StatefulSet that exists cannot gain one.

## Wrong guesses

- A first version dropped a replica's floor whenever its log fell short of its receipt. That is true of every replica that is catching up, so it undid
  [the fix for restarted witnesses](bugs/2027-01-02-true-disk-outdated-by-vote.md).
- We expected that putting both true disks back at once would end the wait. But a group that had lost nothing had gone on with the copies, and for it the true disks were now two older copies. They must come back one at a time.
