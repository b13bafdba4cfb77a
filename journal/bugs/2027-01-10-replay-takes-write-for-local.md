# Replay takes a write for a local one

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

- `replay_takes_write_for_local.py`: a client sets `amount` at a user task without `local`, and the task's input mapping keeps it there. A candidate
  without that mapping is "the same". Run for real with the same requests, it has 5,000 in place of 10, and goes to a review.
- Cause: internal/tools/replay/run_inputs.go:115 takes the event's `local`, which says where the write landed, for that of the request.
- Fix: record the request's flag, or answer `UNDECIDED` if the two readings give the candidate different results.

**Test.** The script `replay_takes_write_for_local.py` under `e2e/testdata/open` is expected to fail.
