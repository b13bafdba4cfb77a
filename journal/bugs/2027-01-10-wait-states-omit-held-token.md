# Wait states leave out a held token

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

The search and the statistics of wait states are always empty for a token at `holdBefore` (`internal/process/query_wait_states.go:9`).
`/api/v1/instances/{key}` does show its `RESUMPTION`, so the manual may have meant only that route. List it, or say so. See `wait_states_omit_held_token.py`.

**Test.** The script `wait_states_omit_held_token.py` under `e2e/testdata/open` is expected to fail.
