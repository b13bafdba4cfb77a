# Two replicas that moved at once, and returned, lost what they had committed meanwhile

**Found by** an independent check, on real nodes with default flags. All 20 acknowledged starts were denied.

**How it showed.** B and C stop, and start on other machines with copies of their data folders. They commit with A. With A down, they return to their former machines, and go on without those writes.

**Cause.** A copy passed for a disk that had only rebooted, and such disks testify for each other. So each stored the other's new incarnation on its copy, and neither former disk heard of it.

**Fix.** The log names an id that is kept in `--state-dir`, and knows that it has moved if it finds another or none. A replica that has moved, and has yet to run, takes no testimony from another such.
One that has moved or lost its disk also drops the testimony of a peer that then does the same. The new search showed that two moves onto *empty* disks lost writes too without that, if the second came between a testimony and the claim.
[The design](../2027-01-10-telling-a-move-from-a-reboot.md) has the options.

**Cost.** Two small files for each node, written once for each machine, a bit in a replica's stored state, and one in a probe. Commits are unchanged.
A shard waits if two of its replicas lose both their marks and `--state-dir` at once. That includes a whole cluster that is copied to new machines, and containers that are all made anew without a volume for `/state`.

**What remains** is [two-older-copies](2027-01-02-two-older-copies.md): `--state-dir` is copied too, or is off. A data folder is protected from its first start with this release.
A shard with one replica has no peer that could learn of a move, and must go on after one.

**Tests.** `TestNoOrderOfMovesLetsTheFormerMachinesForget` in `internal/raft/recovery` tries every order of two moves and all probes, and fails without either rule.
`moves_onto_copies_test.go` in the simulation and in `e2e` has the waits, their ends, and the cases that must need no operator.
