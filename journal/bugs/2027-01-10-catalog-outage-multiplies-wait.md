# An outage of the catalog multiplies the wait

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

The contract lets replies slow by 750 ms. But each commit behind a reply waits that long in turn (`internal/raft/replica/leader.go:175`).

| Request, after 20 minutes | Before | Without the catalog |
|---|---|---|
| A start that opens a message wait, or a publication that is taken (first run) | 18 to 26 ms | 1.6 s |
| A start that takes four buffered messages (first run) | 57 ms | 7.0 s, and 504 for 3 of 8 |
| A start whose signal leads to a second (both runs) | about 70 ms | 504 after 7 s |

In the real outage, a start that threw one signal took 0.67 s after two minutes, and 4.8 s after twenty. Timers suffer too: one behind six buffered messages was 8.5 s late (`CASE=timer`),
and one behind an endless loop 13.7 s, where it is otherwise 0.9 s. Let envelopes and a run's later turns carry their cause's time, so that only the client's reply waits out the uncertainty, once.

**Test.** The script `catalog_outage_multiplies_wait.py` under `e2e/testdata/open` is expected to fail.
