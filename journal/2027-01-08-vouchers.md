# Letting `--state-dir` vouch for a rebooted disk

Date: 2027-01-08
Status: current

## The problem

A replica that reboots [beside a dead one](bugs/2027-01-02-reboot-beside-dead.md) or [beside a lost disk](bugs/2027-01-02-two-bad-disks-forget.md) stops its shard until an operator acts.
The [lasting receipts](2027-01-08-evidence-outside-the-data-folder.md) already expose an older data folder. So could a folder that they do not expose count as sound?

## Why not by default

`--state-dir` is in the home folder by default, and a snapshot of a machine has both folders. Such a machine matches its own receipt. With that one bad
disk, the exhaustive search in `raft/recovery` elects a leader that lacks an acknowledged entry, whereas waiting loses nothing. The case is "a voucher is restored with its disk".

| Evidence that the two were not restored together | Verdict, on paper |
|---|---|
| They are on different file systems | A snapshot of a machine or of a namespace covers all its volumes. |
| The hypervisor's generation counter | It does not change when volumes are swapped, and most machines have none. |
| What the surviving replica last heard | The other two may have gone on without it after that, and the copy may be from just then. |
| A counter in a TPM | It is far too slow for each write, and a virtual one is restored too. |

So only the operator can know, and `--trust-state-dir` is their word. It asks far less than `--trust-disks`, since data folders may still be restored.

## What the receipt needed

A receipt that only accuses may be stale, and may leave votes out. One that vouches may do neither.

| Rule | Without it |
|---|---|
| It covers the term, the vote and the recovery state. | A copy from before a vote could vote twice. |
| The log must have been in that very state, and not just in one as late. | A leader would commit its own entry in that place, and the copy would apply another. |
| No batch counts until it is written. | A failing disk would leave a voucher for an older copy. |
| Nothing is acknowledged before it. | The search loses an entry that all three had, if two reboot without it. |

We first demanded that the log ends in that state. One run in sixteen then waited, because its node lost power between a vote and the receipt.

The last rule is the price: each commit takes three syncs in a row on two nodes, where it otherwise takes one on three.

## The result

With the flag, two sound replicas go on in the simulation after a reboot beside a dead node, a blackout from which one never returns, a lost disk beside a reboot, and a planned stop,
which then needs no fence. The search finds no loss in 2.1 million worlds with old copies, wipes, damaged ends and former machines. One random run in six sets the flag.
On three real nodes with the flag, `verify` held for four minutes of kills, reboots, wipes, rollbacks and damage. A first run of that seed broke five promises about time from its first second on,
before any fault. Its stamps ran ahead of the recorder's monotonic clock by 5 ms a second, up to 0.24 s, so we take it that the host's clock was being corrected. It was steady in the second run.
Without the flag, the three known issues stand.
