# Removing the excuses that the contract does not grant

Date: 2027-01-02
Status: current

`millrace verify` held on `5c48dae`, in which an independent check found [fifteen faults](runs/promises.md#the-first-check-at-5c48dae). We compared each excuse of its rules,
and of the simulation, with the contract, and added the stories and episodes that were missing. [verify.md](../docs/verify.md) describes them.

## The excuses

| excuse | what became of it |
|---|---|
| A slow replica excused its whole shard. | Removed. Deadlines hold over any link with a known delay, and a lossy link counts as cut. A pair that is over 600 ms apart is put down to `slow-pair-late`. This found [a bug in the router](bugs/2027-01-02-route-stuck-on-slow-node.md), and the known issue [`lossy-leader-stays`](bugs/2027-01-02-lossy-leader-stays.md). |
| A slow link anywhere excused late signals, and any 504. | Narrowed to the links between the node that was asked and the quorums. The contract lets a fault cost a request time. |
| A busy key could refuse at a backlog of 16. | Narrowed. P2 grants a refusal only if a message was acknowledged before it was taken, and P7 if the queue of 2,048 is full. |
| `busy-key-loses-nothing` held only while connected. | Removed. |
| A message wait counted as open only once a read had shown it. | Removed. It is open from the acknowledgement that led to it, or from its timestamp. |
| Only a message's final status was judged. | Removed, by the rule `status-is-final`. |
| A batch operation's total was not judged. | Removed. |
| Only an empty disk came with a reboot. | Narrowed to the contract's one case, two older copies. |
| Any fault excused 5 s of not being ready. | Narrowed to faults in the node's own groups. |
| Not being ready is excused during a flood, and for a minute after joining. The simulation judges readiness only while at most one node is dead. | Kept. The contract says what "ready" means, and does not promise that a node stays so. |
| Nodes have 2 minutes to be ready again. | Kept. P8 bounds when a replica is live, which the timers check. |
| Grace periods, wrong clocks, slow or full disks, measured stalls, full queues in an outage, unreached nodes, missing shards, `MESSAGE_MAY_HAVE_BEEN_MISSED` | Kept. P2, P5 to P8 and Deployments grant them. |
| The simulation left 2 s between two wrong clocks. | Removed. It had hidden F5. |
| A simulated process that had ever been paused could fail to answer. | Narrowed to a pause during the call. |
| A simulated node that was still joining excused its shards. | Narrowed to its own replicas. |
| The simulation's two amendments | Kept. A lease ends with its leader, and a time to live is judged by the wait's opening, not by its commit. A wait with a late timestamp is now convicted even without the reads that the second amendment drops. |
| `TestSeedsWithFences` takes each return for a reboot. | Kept, and named as `fence-blocks-majority`. |

One rule had lost all its cases. Since a timer can open a wait for the usual message of the workload, no such message was acknowledged during an outage, and `message-beats-deadline` judged nothing.
The deadline episodes now also use a name that no timer leads to.

## What it sees at `5c48dae`

| fault | episode | rule |
|---|---|---|
| F1 | any, through the repairs | `never-twice` |
| F2 | `slow-pair` | `timer-within-5s`, by up to 14 s |
| F3 | `disks-unmounted` | `disks-back-end-wait` |
| F4 | any, through the repairs | `taker-gets-message` |
| F5 | `clocks-in-turn` | `timer-never-early`, `time-not-dragged` |
| F6 | the deadline episodes | `message-beats-deadline` |
| F11 | `chains`, `slow-pair` | `wait-open-when-acknowledged`, `signal-reaches-owed` |
| F15 | `disks-older-and-lost` | `writes-outlive-disks` |

It also sees statuses go from `EXPIRED` to `DELIVERED`. F9 has a rule, but is too rare to have shown. Nothing covers F7 and F8, which need a short dedup window and an erasure, F10, or F13's loops with work between their waits.
F12 is a case that the contract grants, or needs a fence. F14 concerns the timers of a flood itself, which are not recorded.

## Review

An independent review read every change to the rules, the faults and the stories. Two rules became looser, each only for the new stories: `message-order` compares messages of one name, as P2 does, and a timer that acts through a
runtime instruction may admit a missed message in the same step. Five of the episodes, with seed 1 on three nodes, broke 17 rules of P1, P2, P3 and P5 at `5c48dae`. All the episodes held on the mended engine, on five nodes with seed 70101.

The reviewer also read the new `spoilTwoDisks`, which had failed seed 11002015. It puts a disk back only once the first node has caught up or waits for an operator in each of its shards, and has more kinds of bad disk than before.
The disk is still always put back, and no rule changed for it.

Two faults of the tests showed meanwhile. In seed 1000000407, the simulated operator looked for a replica with only the end of the log on one node alone, and so left a shard waiting beyond P8's 60 s. It now looks at all three, which only brings the disk back sooner.
And the 10 s after a reboot ran while a node's disk was full, although P5 does not count such a replica and it cannot open its stores. They now run only while the disk works.
