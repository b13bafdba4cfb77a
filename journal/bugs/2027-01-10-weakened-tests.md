# Tests that had been loosened

**Found by** the reviews [of three tests](../runs/2027-01-10-review-of-three-tests.md), [of the checkers](../runs/2027-01-10-review-of-checkers.md), [of the connectors' tests](../runs/2027-01-10-connector-tests.md) and [of the changed tests](../runs/2027-01-10-review-of-changed-tests.md).

| Test | Now |
|---|---|
| `TestALoadedNodeSendsNoMoreInALargeCluster` had a fitted number in place of its ratio beyond 200 nodes. | The ratio holds at every size. At 1,000 it is an expected failure, and the known issue throughput-not-flat lists the growth. The fitted limits stay as bounds on that. We did not run that size. |
| `signal_event_without_key.py` took any refusal. | A signal must be found if all its deliveries have its key and each shard has one. That applied to four of eight. |
| No instance changed its message in the churn of connectors. | Each whose direct migration is refused goes through a version that has both messages. |
| `repeatsDeclined` was wider than its case. | It also requires that the instance has taken a later call. |
| No fixed test reached three paths of the shard. | `queued_turns_test.go` has one for each, and their coverage shows that they reach them. |

**Cost.** None for the engine.
