# A rule about held throws, and two changed tests

2027-01-10. These were left over from [the first landing of version 4](2027-01-10-first-landing-of-version-4.md).

## The rule `suspension-ignored`

It forbade `THROWN_TO_PARENT` in a suspended instance. But that event only opens a wait, and the engine holds the throw behind it, as the manual says.

`e2e/promisecheck/held_throws.go` now judges what shows that a throw has left: a catch further up, or `THROW_RETURNED`. Neither names its throw, so each must find one with its code that was free to go by then,
and each throw explains only one. A throw is free from its time, or from the resumption of each instance that held it on its way. The old rule did not judge a throw that passes through a suspended instance.
Forbidding every catch during a child's suspension would have been simpler, but a sibling or the parent itself may throw meanwhile.

The story `held:error` now suspends a child in front of its error, which only the audit did before, and rarely.

| Run on three real nodes | Result |
|---|---|
| The flags of `make promises-plain` | It held. All 53 planted violations were caught, of which two are new: a catch and a return during the suspension. |
| `-stories held:error -audit 6 -audit-stories meaning,tree`, for 50 s | It held, with 263 held errors. |
| `-stories held:error`, on a build whose `throwUp` holds nothing | The rule found all 43 catches, and so did the story's own check. |

The command with the seed 7313 that had failed, on four nodes that grow to six, now holds and catches all its planted violations. Its timing differs in each run, so that alone proves little.
The rule's author has not had it checked by anybody else.

## Two changed tests

Their reviewer wrote neither change.

| Change | Verdict |
|---|---|
| 5f38c4ad: `TestAnUpgradeDoesNotSwitchWhileAShardHasNoQuorum` also accepts moves as the reason. | Right, but weaker. `Map.Confirmation` returns nothing while a move is under way, so the catalog's check of the shards never runs then. Whenever moves came first, the test would have passed without that check. |
| edf26515: the Kafka tests take their ports from 61,001 on. | Sound, and it changes no assertion or time limit. The ports lie above Linux's default range, which ends at 60,999, and one process gives none twice. Two runs of the package at once could still meet on the one port on 127.0.0.1, but `make test` makes none. |

The race cannot be taken out of the first test. Its version rises only when the dead nodes are given up, and the first of those can start moves. So it stays as it is, and
`TestAnUpgradeWaitsForShardsThatLostTheirQuorumAfterTheirNodesWereUpgraded` has the old assertions without the race. There the two nodes die after their upgrade, nobody is given up, and another node's upgrade raises the version.
It requires the line that only the check logs, that no hand-over begins, and that a recovery completes the upgrade and all orders.
