# Live shards are out of reach during a partition

- **Found by** an independent check of `7db3989f`, on 48 machines and then on 48 local nodes.
- **How it showed.** In a cluster that relays, a partition made some nodes answer 503 to every request for shards whose quorum was on their own side, for as long as it lasted. That was 2 to 15% of those requests, in seven of fourteen partitions.
- **Causes.** The overlay of one side need not be connected, so some live nodes can only be reached directly.
  1. That took one of 16 bypasses, which the unreachable nodes took and renewed.
  2. A node with few peers never began a bypass, so a peer with many went on replying through the overlay.
  3. A node that more than 32 others reach directly answered them through the overlay, if any one of its links worked. We found this by reading.
  4. A bypass ended after 2 s, and the next began only when messages had been lost for 0.3 s.
- **Fix.** The overlay is tested by probes, and no longer by the traffic. A bypass lasts until a probe has returned. The limit of 16 holds for late echoes, which overload causes too. A node from which nothing has returned for a second is bypassed
  in any case, and is told to do the same. Nodes that do not relay follow the same rules.
- **Not chosen.** The check proposed short turns for silent nodes. But an overloaded node is silent for a short turn too, so the limit would have lost its purpose. Nor would 16 be enough for a side whose overlay has fallen into small parts.
- **Cost.** In an outage each node tries a direct connection to each silent node that it has a request for. Frames have a new flag and a new kind of label. The first requests after a cut may wait for about a second.
- **Tests.** `TestNodesThatCanReachEachOtherDo` in `internal/transport/mesh` draws overlays and partitions, with nodes of both kinds. `TestNodesServeTheShardsThatHaveAQuorumAmongThem` in `internal/testing/sim` sends requests and envelopes
  within a side, and beside a dead zone. Before the fix the first failed for every seed that we looked at, and the second in one of four partitions and for no dead zone.
