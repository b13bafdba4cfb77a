# Which version of a decision, on every replica alike

Date: 2027-01-01
Status: current

A business rule task names a decision, and by default means its latest version. Only the catalog knows which
that is, and each node's copy is as new as its last news. Replicas that looked for themselves would disagree.

| way | |
|---|---|
| Log every DMN file on every shard when it is deployed, and evaluate inside the step | No wait. But a deployment costs a log entry for each shard, and a start could overtake the entry unless every command carried the catalog's version. Not built. |
| Have the leader evaluate and log the result | The file need not be logged. But the variables may change between the reading and the entry, and results can be large. Not built. |
| **Mail the instance's own slot** | The leader's node looks the version up as it sends, and the shard logs the file before its first use. Call activities need exactly this, so it added one kind of mail and no table. |

The price is a commit before each result, and another to confirm the mail. Three nodes on one shared machine, otherwise idle, one
client awaiting each instance's end, the median of 200:

| tasks in a row | script tasks | business rule tasks |
|---|---|---|
| 1 | 10.4 ms | 12.6 ms |
| 5 | 9.8 ms | 22.6 ms |

That is a beat of 3 ms for each task. The evaluation itself takes 6 µs for the example, a table and the literal expression that it requires.

A multi-instance sends its mail all at once, and one entry could then hold two thousand evaluations that each use up
their budget. So a commit evaluates until it has done a batch's work, and answers the rest with "not yet".

## One budget

A budget for each cell would let a table of 10,000 rules run for minutes. So all the cells and required decisions of an
evaluation share one, in a `feel.Series`, which also decodes each variable once. Aggregations and comparisons of outputs are FEEL
expressions in the same series, and need no rules of their own.

## Not checked against Camunda

The cells' meaning is compared with Camunda's FEEL library ([feel.md](feel.md)). The tables' is from its documents and
the standard. It has no `PRIORITY` or `OUTPUT ORDER`. That `COLLECT` without a match is null rather than an empty list,
and that types are not checked, is our understanding of what it does.
