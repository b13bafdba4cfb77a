# Live shards are out of reach during a partition

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

In a cluster that is large enough to relay, a partition makes some nodes refuse every request for shards whose quorum is on their own side. The answer is 503, "has no leader that this node can reach", for as long as the partition lasts. The leader is one direct connection away, and serves other nodes meanwhile.

- **To see it,** run `live_shards_unreachable.py`, which cuts 12 of 48 local nodes off. It needs `nft`. It depends on which nodes are cut off, so it tries up to five choices. `OWN_ONLY=1` shows the second cause.
- **How often.** It showed in five of eight partitions, which failed 2 to 7% of those requests, and up to all between one node and one cell. With `OWN_ONLY=1` it showed in two of six, and failed 15%. The control, without a partition, held in its one run. On the 48 machines, 14 such requests were refused in the last 5 s of a partition of 20 s. That was the lead, and the cause was not traced there. Partitions along whole cells did not show it in two tries.
- **The first cause** is in `internal/transport/mesh/bypass.go`, lines 99 to 108. A node that the overlay does not reach needs one of 16 bypasses. The unreachable nodes take them all, and renew them for as long as anybody asks for their shards. So a live node never gets one, is taken for dead, and `pingAll` in `router/discovery.go` skips it. With 64 bypasses, five partitions out of five held.
- **The second cause** is in line 48 of that file. A node with few peers sends directly, and never begins a bypass, so it never sets `asksDirect`. A leader with many peers sends its replies through the overlay, where they are lost, and a reply asks for no echo. This needs no request for a dead shard, and it still showed with 64 bypasses. With 64 bypasses and without the test of `usesRelays` in that line, four partitions out of four held.
- **The fix.** Let a node keep a bypass only if it has answered on it, and give the silent ones short turns. Let any node whose echo is overdue ask for direct replies, whether or not it relays itself. Test the invariant of `bypass.go` on random partitions, with nodes of both kinds.

**Test.** The script `live_shards_unreachable.py` under `e2e/testdata/open` is expected to fail.
