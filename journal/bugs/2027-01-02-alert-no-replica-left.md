# Nothing paged when every shard was lost and one node without replicas answered

**How it showed.** A minute after all nodes with replicas were killed, beside a drained one, there was only a pending warning.

**Cause.** `MillraceShardDown` subtracted a count that has no series when no replica answers. A blank node also reports zero groups.

**Fix.** The missing count is taken for zero. If only blank nodes answer, the number of groups is the greatest of the last day.

**Test.** "every shard pages when the only nodes that answer have no replica, or are blank" in `deploy/prometheus/alerts_test.yml`. It fails without the fix, and the reproduction now holds.

**Cost.** None.

**Review.** An independent review ran a real Prometheus beside five nodes, killed four, and then wiped and restarted the fifth. The alert paged both times, and for all six groups in the end.
