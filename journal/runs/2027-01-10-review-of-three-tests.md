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

## More changed tests

Their reviewer wrote none of these changes either.

| Change | Verdict |
|---|---|
| `TestALoadedNodeSendsNoMoreInALargeCluster` allows 1,450 frames a second, instead of a fifth more than 100 nodes send. | Weaker. The number is below the old 1,465, but at the usual 200 nodes it allowed a third more. The fifth is back for that size, where 1,225 are sent against 1,091. 1,000 nodes send 1,377, which is 26% more, so only the number holds there. |
| The same commit let that test's tasks grow with log N, instead of by a fifth, and did not say so. | Stricter at 200 nodes, but it allowed half as many again at 1,000. Those run 20.2% more, so they just miss the old limit. It is now at most a quarter, which is still looser than it was. The test was rerun at both sizes. |
| `TestExpiryFindsItsRowsInMemoryAndLeavesNoneThere` left out the reads of two minutes. | Weaker, since nothing bounded them. They are 6,146, for trimming the changes of 6,144 instances that are still kept. It now allows one for each, counts the rest against the old limit, and requires that no row expires in that time. |
| `spareRows` unpacks segments. | As strict. Compression would otherwise hide an erased value, and both tests that search the rows for one also require that they find what is kept. It does not unpack large variables, which a test of those would need. |
| `TestALiveInstanceGetsItsResultOnANearlyFullDisk` sends noise instead of one repeated letter. | As strict. The size and the assertions are the same, and it still fails as its known issue expects. |
| `TestEveryReplyIsEncodedAsTheStandardLibraryWould` puts its invalid JSON in a job's headers, instead of its variables. | As strict for raw JSON, which takes the same path. A job's variables are no longer checked a second time on their way out, by design. The test compares them, plain and packed, with the standard library's output, which does check them. |

## A test of an older disk that depended on its timing

`TestANodeThatCanKnowWhatIsDeployedStartsItWithoutTheCatalog/restarted-older` failed in 5 of 30 runs once lanes were drawn, and in none with one lane. It restarts a node from a copy of its folder, beside a dead peer,
and requires it to serve. The copy was taken just after a deployment. In each failing run that we traced, and in no other, the node's log was written after the copy, so the node found its log rolled back and refused with 503.
That is what it must do. The test is about an older cache of the catalog, and now takes the copy a second later. It passed 60 runs.
