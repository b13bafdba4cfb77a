# An independent check of connectors, patterns, streams and unknown members

2027-01-10, from 42d7828c on, with `a46fcb10` as the earlier release. The probes ran on real nodes, apart from the comparison with Java.

## Finds

| find | in `a46fcb10` | now |
|---|---|---|
| [A start event's computed name halts a shard](../bugs/2027-01-10-start-name-changes-at-upgrade.md) | no | mended, but old journals show the new name |
| [A stream stays at one job](../bugs/2027-01-10-stream-stays-at-one-job.md) | no | mended |
| [A repeat with another content is taken again](../bugs/2027-01-10-changed-repeat-passes-migration.md) | yes | mended while the old version exists |
| [A pattern's loop ends early](../bugs/2027-01-10-loop-runs-out-of-markers.md) | no | mended |
| [A migrated wait misses a Kafka batch](../bugs/2027-01-10-migrated-wait-misses-batch.md) | not tried | mended |
| [An added event takes an input from before the upgrade](../bugs/2027-01-10-added-event-takes-old-input.md) | yes | open |

## What held

- **Webhooks.** 6,400 calls, each sent three times through twelve deployments, four deletions and a killed node, started 6,400 instances. Of six racing deployments with different ids, one passed.
  A detour by a version without the connector was refused. A suspended instance took each call once through both advised migrations. Tenants' identities are apart.
- **Kafka.** With the fix, the three instances that were read took 442 records once and in order, through three migrations, a suspension, a new group, and a killed node and consumer.
- **Unknown members.** Every member and query parameter of the old OpenAPI document is in the new one. 15,018 random chains of the Java client's builders met no refusal of a name.
- **Patterns.** After the fix, 160,000 questions on nested loops and 2,520 on usual patterns in multi-line text had no difference from Java 17.
- **Streams.** With the TypeScript SDK, 200 jobs ran 200 times through a suspension, and 204 times through a killed node.

## Prices that were measured

| case | `a46fcb10` | now |
|---|---|---|
| 200 streamed jobs of 2 s, with a lease of 5 s: time after the last start | 2 s | 24 s |
| Jobs of 5 s, with a lease of 60 s: left after 20 s, before the stream's fix | 0 | 185 |
| The first job is never answered, with a lease of 5 min: left after 20 s, likewise | 1 | 200 |
| The longest text with a final line end for `replace(t, "^> ", "", "m")` | 187 KB | 39 KB |
| The same for `matches(t, "^Subject: .*urgent", "m")` | 64 KB | 18 KB |

Parentheses and a comment around a message id's expression are refused as a change, and so is a second start event on one webhook. A process that replaces another
at a webhook with a plain start event is started by the repeat of the other's call, as in `a46fcb10`.

## Runs that failed

`go test -tags clients -run StockClients ./e2e` failed once, in `TestStockClientsOfTwoTenantsKeepApartUnderFaults/pyzeebe`, when a command timed out. The cores were saturated, and the wall clock jumped by three minutes.
Its nodes had logged "cannot find a quorum of clocks that agree" before that jump. It passed when run alone on a later commit, and the cause is not known.
Of 300 seeds of the connectors' random test, only the known 196 failed.

## The edited tests

| test | verdict |
|---|---|
| Three invalid patterns, and `TestAwkwardOperandsGiveAValue` | Sound. They require the exact error, and the latter excuses only a pattern's own. |
| `budgets.txt` | Sound. One case meets the limit on text first, and one needs a longer text to compile its counts. Both still stop. |
| `"Variables"` in the footprint test | Sound. Another test requires its refusal. |
| The decoder's fuzz test | Sound for known members. For unknown ones it compares the decoder with its own helper, so `members_test.go` is what guards those. |
| The oracle's new differences | Slightly wide, since any failure of a pattern passes where Camunda gives null. The comparison with Java covers validity. |
| `stream_test.go` | Stricter on safety, but it had no worker with several threads whose jobs take over a third of a lease. It has now. |
| The connector scripts that meet a refusal | Judged from the [review](2027-01-10-connector-tests.md) alone, and not run again. Their replacements assert the refusal and the counts. |

## Not tried

False alarms of the new warnings were only read for. Streams were not tried with the Java and Python clients beyond the project's tests, nor connectors across a split or a restore.
