# Lanes

Date: 2027-01-10
Status: accepted

## Problem

One loop ran a node's Raft groups, router and mesh. It was full at about 20,000 shipments a second with three replicas, and at 45,000 with one, so a node used six to nine cores
however many it had. [The design](2027-01-10-lanes-and-labels.md) has the roofline. This entry is about how a node's shards are divided among several loops. [The log](2027-01-10-one-log-for-all-lanes.md)
and [the routers](2027-01-10-final-refusals.md) have their own.

## Which lane a group is in

| Option | For | Against |
|---|---|---|
| A stripe in each placement, which successors inherit | A fork stays within one loop. | The catalog needs a field, and old data a rule. A cluster that grew from one shard has one stripe for good, and so one lane. |
| Each node chooses for itself | It can balance by load. | A sender must learn the choice, or every frame is divided on arrival. |
| **The group's id modulo 64** | Nothing is stored. Founders' shards have consecutive ids, and successors nearly so. The lane of a stray or of an ended group is known too. | Successors are in other lanes than their parent. |

We chose the last, since forks across lanes were needed in the end anyway. The catalog's groups are the exception, because the control loop asks them questions directly. The catalog's map remembers their ids.

A parent and its successors now reach each other only by posts, which within one lane are plain calls. Each of the three exchanges is safe when it is late, for the same reason as the message between nodes that it leads to or comes from:

- The parent tells blank successors whether they are new. That proof already came late over the network.
- It asks whether they are founded, and reports that to its leader a tick later.
- It pins its files first, and then offers them. The successor takes the offer or declines it, and the pin ends by a post back.

## What lanes share

The control loop never waits for a lane. It describes the node from reports that come at each tick, and takes a lane whose report is a second old for not ready. Whatever must be fresh asks the lanes and goes on when they answer: a planned stop, the hand-over of an upgrade,
and an operator's order to accept a loss. An only replica asks the control loop for signs that its cluster has grown, and decides only at the moment of the answer.

The simulation draws one to three lanes at each start of a node. The random seeds passed at once. Its scripts found what we had wrongly left to each lane:

| What we had built | What failed | What it is now |
|---|---|---|
| Each lane judged its load against its share of the cores. | `TestACellWithASlowMachineSurvivesOverload`, `TestASlowerMachineGivesUpTheLeadOnce` | Lanes exchange their loads at each tick, and decide by the sum. |
| Each lane timed only its own writes. | `TestALeaderWithASlowerDiskHandsOverUntilItRecovers`: the quiet lane of the catalog kept its lead. | All take the writer's samples. |
| A lane excused a slow link only by its own large messages. | `TestALargeDeploymentCrossesNarrowLinks` had an election. | That is part of the load. |
| Gossip asked lane 0 who vouches for a shard's replica. | Four scripts, such as `TestAForgetfulNodeDoesNotBelieveStalePeers`. The error was on the safe side. | It is in the reports. |
| Lane 0 suspected a node only by the trunk, on which cell mates may send nothing. | `TestARegionIsLostWithTheCatalogAndTheOtherGoesOn`, in 5 of 60 seeds: `recover --gone` was refused, since a dead node "still answers". | A lane whose echo is late has the trunk pinged. |

They also made a hole in the cluster's time frequent which one lane has too, in `TestASuspendedMachineTakesTheTimeOfTheOthers`. That has been mended in the clock.
The command for all these was `go test ./internal/testing/sim -seeds 40 -script-seeds 1`.

Two scripts failed to set up their case, and were changed:

- `TestASuccessorWhoseThreeDisksAreBlankWaits` needs the founder that stays to know of the seal. Other traffic used to bring that along at once, and a quiet lane waits for a heartbeat. The script now waits for it.
- `TestAPollThatMayHoldALeaseIsNotToldThatItHasNone` met its race in 11 of 48 seeds with one lane, and in none with three. Over links with a round trip of 1.4 s a quiet trunk is mostly suspect, so hints take longer.
  Its twelve seeds keep one lane, and twelve more draw theirs. A new script shows that such a worker still gets its job, after 4.9 s.

`TestAdmissionTellsDistanceFromLoad`, with the dead disk, fails in 3 of 12 other seeds with one lane and in 4 with drawn lanes. We left it.

**A lane that stalls** costs its shards an election, and the others nothing. But requests for its shards that reach its own node wait in its queue, and count against the node's bounds. A lane never waits for a disk, so we know no cause for a lasting stall but a bug.

## Measurements

They follow.
