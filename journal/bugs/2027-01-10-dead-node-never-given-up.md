# A dead node is never given up

- **Found by** an independent check of `7db3989f`, on real nodes.
- **How it showed.** With `--leader-zone`, a dead arbiter stayed with its groups for good, so the next dead replica stopped all writes. A new node that died at once kept another dead node's replica from being rebuilt.
- **Cause.** Only a node that led a group could give another up, and none of the neighbours of a node without replicas need lead one.
- **Fix.** Any node gives up a silent neighbour, but counts the silence only while the catalog answers its pings.
- **The same rule mends another bug.** A cell that was cut off for `--replace-after` still led its shards, and so gave up live nodes of the other side as soon as the partition ended.
- **Cost.** The neighbours of a silent node each ping the catalog once a second. The time without a catalog no longer counts towards `--replace-after`.
- **Tests.** `TestADeadNodeIsGivenUpWhoeverLeads` and `TestANodeThatWasCutOffGivesNobodyUp` in `internal/testing/sim`.
