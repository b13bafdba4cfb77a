# `why` forgets the history after a migration

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

`millrace why` calls a stuck shipment unusual. After a migration with `--map-unchanged`, it says "no fault was found" and "too few other runs", although
`millrace stats` shows 200 (`why_forgets_history.py`, 2 of 2 runs). The cause, which I read, is `internal/gateway/why/usual.go:26`, which counts only the present version.
Fall back on all versions of the process.

**Test.** The script `why_forgets_history_after_migration.py` under `e2e/testdata/open` is expected to fail.
