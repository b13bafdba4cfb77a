# Wait states leave out a call

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

A parent that waits for its child has no wait state in the search or the statistics, in 3 of 3 runs (`internal/process/query_wait_states.go:39`).
List it with wait-states-omit-held-token, or say so in the manual. See `wait_states_omit_call.py`.

**Test.** The script `wait_states_omit_call.py` under `e2e/testdata/open` is expected to fail.
