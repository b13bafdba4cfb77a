# A stopping worker leaves leases

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

A busy Go worker is stopped while one of its nodes pauses for 3 s. `Work` returns nil, and one or two jobs stay leased to that worker for their whole hour, in 7 of 8 rounds.
If the program closes its client at once, it was 1 of 4. `stopping_worker_leaves_leases.py`. This was a lead of an earlier check.

**Cause.** `client/worker.go:164` gives a poll up 0.5 s after its wait, and the node is not told. The late answer is dropped.

**Test.** The repository has none yet.
