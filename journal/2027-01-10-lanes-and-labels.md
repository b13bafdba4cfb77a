# Lanes and labels

Date: 2027-01-10
Status: proposed

Nothing here is built. A figure is **measured** only where it says so, and all measurements are of prototypes on `a46fcb10`, in runs too short to be scores.
Everything else is **argued** from the code at `7eaf9511`. No protocol here has been model-checked.

## Problem

- One control loop runs a node's Raft, router and mesh. With three replicas it is full at 19,000 to 22,000 shipments a second, so a node uses about six cores however many it has.
- On 400 nodes, a shipment's 2.6 KB of calls and replies become 24 KB on the wire. Most travel alone under 60 bytes of headers, on two paths, and through the control loop of every relay.

A **lane** is a loop with its own log, replicas, router and connections. A **label** is a short header under which one message is relayed, in place of a whole frame.
Each remedy spoils the other if it is built alone: lanes multiply packets, and the prototype of labels added work to the loop that was full.

## The roofline

### One node

This is the measured CPU time of a shipment on three one-core nodes, in µs, with the kernel included. A rewrite's floor is estimated at 130.

| Clients and gateway | Router, mesh, Raft | TCP | Log | Applying | Reads | Write sets, views | Checkpoints | Go's runtime | Total |
|---|---|---|---|---|---|---|---|---|---|
| 26 | 34 | 16 | 20 | 82 | 12 | 16 | 19 | 16 | 241 |

The second and third columns make 50 µs, which agrees with a loop that is full at 20,000. A lane for every four cores, at 2,900 a core, would be 58% busy. To stay under half, its work must fall to 43 µs.

| Serial part | Full at, in shipments a second | Remedy |
|---|---|---|
| The control loop | 19,000 to 22,000 (measured) | Lanes |
| 16 shards a node | 16 cores | One for each core, up to 64 |
| The reader of one client connection | 60,000 (from profiles) | More connections |
| The log's writer; one connection to a peer | 90,000; 180,000 (from profiles) | One for each lane |
| The disk and the network | 64 cores would write 2 GB/s and send 15 Gbit/s (calculated) | Fewer bytes |

These runs were measured on one noisy machine. Single nodes had one replica.

| Nodes, and offered | One loop: completed; p99 in ms | Lanes |
|---|---|---|
| One of 24 cores, 90,000 | 43,000 to 52,000; 749, 387, 470 | Six: 89,800; 492, 65, 61 |
| One of 16 cores, 62,000 | 50,000 to 56,000; 468, 299, 294 | Four: 61,900; 64, 43, 42 |
| One of 16 cores, 90,000 | 39,600; 610 | Four: **17,340; 6,988** |
| Three of 8 cores, 56,000 | 55,900; 117, 122, 86 | Four: 52,900 to 55,900; 446, 243, 121 |
| Three of 8 cores, 62,000 | 59,800 to 61,900; 483, 266, 177 | Two, and 12 threads: 61,900; 120, 779, 92 |

Lanes cost 4 to 18% more CPU time at a rate that one loop can carry too. They did not help `chain` on 16 cores (15,200 against 14,500), which fills the cores first. Three replicas on 16 cores each were never run.

### The network

These were measured on separate two-core machines, at 1,000 shipments a second each.

| | 12 | 48 | 400 |
|---|---|---|---|
| Hops in a crossing, and its ms | 1; 5 | 2.4; 10 | 3.5; 23 |
| KB a shipment: Raft; write sets; calls with their relaying | 3.2; 5.0; 1.9 | 3.3; 5.2; 13 | 3.3; 5.8; 24 |
| Best goodput of a node | 2,860 | 2,090 | 1,440 |
| A publication's median and usual p99, ms | 46, 72 | 63, 132 | 115, 322 |
| The same with labels, and copies of urgent messages only | | 60, 143 | 89, 219, at 24 KB in all |
| With steering and imitated parallel commits too | 37, 80 | 47, 86 | 76, 165 |

A packet cost 115 µs through that network's tunnels and 40 on loopback, and a kilobyte 2 to 6 µs. So packets matter first. A publication crosses three times, which with 2,000 packets a second and links of 1.5 ms takes at least
11 ms on 12 nodes and 26 on 400. That caps the score of 400 at about 83% of that of 12. The slowest of 133 equal cells has 86% of the speed of the slowest of four. The fitted model predicts 45 to 60%.

**Labels do not reach 14 KB a shipment** (argued). With local jobs, calls take about 2.25 KB with their labels, or 7.9 KB over 3.5 hops. Urgent copies add 54%, going by local counts of 14.7, 23.0 and 30.0 hops with no, urgent and all copies.
Raft and today's write sets make that 21 KB. With write sets halved it is 18 KB, and with no copies at all 14.1. The rest must come from shorter calls.

### What has failed

| Attempt | Measured result |
|---|---|
| Eight lanes on eight cores | 68,200 starts accepted, against 66,900 with one loop |
| Labels, steering and parallel commits on the control loop, on 48 eight-core machines | Goodput fell from 7,950 to 6,500 |
| One copy of every frame | 21 KB on 400, but a p99 of 409 ms against 322 |
| Grids, with no engine | Three crossings took 76 ms on two hops, 56 aligned, and 38 on three aligned hops with no better p99. The rings took 44. |
| Direct links on 48; UDP | 46 ms against 27; no change |
| Eight other sets of intervals and rings; earlier moves of the lead | No shorter median; 2.5 times the moves for nothing |
| Kernel preemption of apply loops; cores that never halt | 3 to 7 ms slower; three times the latency |
| Followers that only log and take files | 11 to 18% less CPU time, but a failover is 0.35 to 1.0 s longer |

### Why three nodes of eight cores gained nothing

**The loop's limit and the cores' limit coincide there.** With its data on the disk, no node of eight cores was measured to use more than 6.6 of them, not even a single node whose loop was only 0.65 busy. At 289 µs, 6.5 cores do 22,500 shipments a second, and
the loop does 19,000 to 22,000. So lanes could gain 2 to 18%, and they cost 4 to 18%. They did remove the wait for the loop: medians fell from 46–75 ms to 30–45. A goal of 2,900 a core needs 6.7 cores at that cost, so lanes alone will not meet it.

The code suggests three reasons for the cost and the idle cores. All are argued.

1. Each lane has its own `batchTimer`, so four lanes make four times the frames and syncs. A full loop had also held the batch interval at its longest, and lanes that are 30% busy do not.
2. `node.disk` uses `platform/aside` only with one thread. Four lanes have eight loops that sync, on eight threads, and each keeps its thread until Go's monitor notices.
3. The three nodes shared one disk and its flushes.

*The experiment.* On `a46fcb10` with the prototype, at 56,000 and a fixed interval, run one, two and four lanes, each with and without `aside` and 12 threads. Count syncs and frames a second, and record Go's scheduling latency.
Reason 1 holds if the extra CPU time is in proportion to the syncs and frames, and reason 2 if `aside` lifts the ceiling above 6.6 cores. Then run three nodes of ten cores, with the generator elsewhere, where lanes should gain about a quarter. If they do not, this explanation is wrong.
One measured pair with data in memory points at the disk: lanes used 7.4 cores and completed 54,100, against 5.7 and 43,600. But both were slow, at about 400 µs a shipment.

### Why one run collapsed

Measured: the median stayed at 88 ms, the p99 was 6,988 ms, and a shipment took 1,050 µs instead of 200. The host withheld CPU time around then. The next run was offered 115,000 and completed 72,800, so overload alone is not the cause.

That p99 is `router.Timeout`, and a single node has no election or lost frame. So calls waited for seven seconds while the node did five times the work. **Our best guess is a storm of retries, which multiplied bounds let in.**
The prototype gives each lane a `frontend.caller`, and so four times `maxLoad` and `maxLoadForStarts`. A full queue then holds about 1.1 s of work instead of 0.3, and a host that takes over half the time stretches that beyond `resendAfter`, which is 2.5 s.
The router then makes new attempts, also to its own node. Each is logged again, and a start in doubt goes as a `WRITE`, which admission does not refuse. That keeps the queue long after the host has recovered. The ordinary median suggests that this befell only some of the lanes.
The second guess is memory: four times the held requests make the heap grow, and first touches are slow under a hypervisor.

*The experiment.* Offer 90,000, and hold the node to a third of its CPU time for five seconds. Count attempts for each request, page faults and the collector's share. The guess holds if attempts rise towards three and stay there,
and if sharing the load counters among the lanes ends that. If attempts stay near one, it is memory or the host. The design shares the bounds in either case.

## The design

### What belongs to whom

Lane 0 is the control loop. Below eight cores it is the only lane, and the node works as it does today. A larger node adds one lane for every four cores, up to 16, and lane 0 then holds no shard.

| Owner | State |
|---|---|
| Each lane | A `wal.Log` with its receipt, mark and lasting receipts; a `replica.Host`; a `router.Router`; a `mesh.Mesh` for the nodes with which it shares groups; the queues of `frontend.caller`; a random source |
| Lane 0 alone | The catalog's group and the timekeeper; gossip, membership, surveys, job dispatch and the merging of searches, which took under 0.1 cores in the prototype; paths, bypasses, and the flushing of the overlay's links |
| The node, safe on any goroutine | The catalog's map; the backup numbers; the order; the cluster's time and the peers' clocks; the links' buffers; whether any log is stuck; the batch interval and its budget |
| The node, as one bound for all lanes | Held requests, incoming frames, decoded bytes, queued frames, the spare log, caches, the pace of snapshots, and the loops for checkpoints, backups and reads |

Each placement has a **stripe** from 0 to 63, which never changes. Its lane is 1 plus the stripe modulo the number of shard lanes. The catalog numbers each leader's shards in turn, so any number of lanes gets even shares.
We first meant to have 16 stripes and a power of two for the lanes, but that excludes the six lanes that were measured, and the three that the simulation should draw.

A request enters the lane of its shard on the node that receives it, so it changes loops no more often than today. A successor inherits its parent's stripe, until a fork can cross lanes.

**Invariant 1. While a node runs, each group has one lane, and so one router, one host and one log.** This holds because the stripe and the number of lanes are both fixed.
The stores stay in one folder. `Host.findStrays` deletes whatever it finds there and was not told to hold, so it must be limited to the lane's own groups. Otherwise lanes would delete each other's stores.

### Packets

There are two kinds of connection.

- A **trunk** joins lane 0 of two nodes. It is today's connection, with today's preface, so greetings and upgrades go on as before. All lanes share it for labels.
- A **lane connection** joins two lanes that hold replicas of one group. It carries that group's Raft traffic, and takes along the calls and replies between those lanes. It is never relayed.

A lane's mesh keeps its frame numbers and echoes for each remote lane, and a node is suspect to it if any of those is. Equal nodes have one connection for each lane, and unequal ones the least common multiple of their counts.
Each frame has its sender's count and the one that it assumes of the receiver. If that is wrong, the receiver drops the frame and answers with a bare header. So a node can return with other lanes while the catalog is down.

A lane appends each label to the buffer of the first trunk on its path. The goroutine that reads a trunk appends labels in transit to the next buffer, decodes those that have arrived, and posts one batch to each lane.
Only lane 0 flushes, on today's schedule. Its work thus follows packets, and no longer messages. With one lane, labels still ride in the frames of Raft.

**Invariant 2. The frames that a node sends to nodes with which it shares no group do not depend on its lanes.** Only one schedule flushes trunks, and no lane can dial outside its groups. This includes clusters of up to 20 nodes,
whose labels have no relay. Within a cell, frames and syncs do grow with the lanes, but not for each core.

A reader never waits for another link. Each buffer is bounded, and drops what does not fit, second copies first. A message over 64 KB goes directly, as today, in the streams of the trunk.

### The label

| Field | Bytes | Meaning |
|---|---|---|
| Length | 1 to 3 | Of all that follows |
| Flags | 1 | Four bits count the hops that are left. The others say: a second copy, detoured, the sender is held up, an order follows. |
| Path | 1 or 2 for each hop left | Node ids. Each relay removes the first. |
| Kind | 1 | As today |
| Target | 1 | 0 to 63 is a stripe, for a call. 64 plus a lane is for a reply, or for lane 0's own messages. |
| Sender | 1 or 2 | |
| Order | 0, or 1 and more | The sender's, unless it is zero |

Numbers are varints, and the mean on 400 nodes is about 10 bytes. The prototype also had a serial number. We leave it out, because a call is recognized by its window, a second reply matches no attempt, and all other kinds may be repeated already.
A relay whose next link is late replaces the path, once. A malformed label ends its frame. Only the three legs of a request to two shards, and probes, take a second path.

### A refusal is final

Today frames keep their order, and `latestCalls` turns away any write that follows a later one. Labels overtake each other all the time, so that rule would put healthy calls in doubt.

1. A router numbers its calls to each group, except pings, in a **sequence**. A replica keeps a window of the last 1,024 numbers of each calling router, with two bits for each: seen, and answered.
2. It marks a number as seen before it judges the call. A copy of a seen call gets no reply, since that could overtake the true one. Any other number that is below the window or the floor gets `NOT_YET`.
3. An attempt's **fence** is the number of its request's last attempt at that group which got neither a leader's reply nor a final refusal. The replica raises the floor above it before it judges the attempt.
4. A write is still taken only in the term that it names.
5. `NOT_LEADER`, `MOVED` and the replies to pings carry the node's boot. The boot is zero if this run has deleted a replica of the group, and so has lost its windows.
   A caller takes such a refusal as final only if it knew that boot before it sent the attempt, and the attempt was not forwarded.

**Invariant 3. While `InDoubt` is false, no attempt but the one just answered can take effect.** All copies of an attempt reach one window, by invariant 1, and only the first is judged. An earlier attempt is either in the log ahead of the later one, where its request id
is recognized, or is fenced off. A copy that an earlier run has logged is covered by step 5, and one that reaches a later run by step 4. No clock is involved, and windows do not expire.

The first sketch listed every earlier attempt in a retry. One floor is simpler, and only hits calls that a retry has overtaken. That sketch also missed step 5, for which today's router relies on the boot in each frame, through `LostSince`.

### Doubt after a move between lanes

A request changes routers if its slot passes to a group of another stripe, or if it began on lane 0.

**Invariant 4. One router owns a request at a time, and it changes owners only between attempts.** The same `Request` is posted, with its `InDoubt` and its deadline. Its fence is dropped, since the old group is sealed and takes nothing more.
So a `DONE` from the successor still settles the doubt, and no refusal does. `Done` runs on the loop that first took the request, so the frontend's queues stay on one loop.

The request also names the group that it is handed over for. Otherwise a lane that has not heard of the move would hand it back, for as long as the catalog is down.
The low five bits of an attempt's id are its lane, so that replies and shortcuts find their router and `record.Attempt` keeps its form.

### Suspicion

Trunks and lane connections keep today's echoes, so elections are as quick as before. For distant nodes, each lane goes by its own calls.

1. When an attempt has had no reply for 150 ms, or for twice the usual time if that is longer, the lane sends a **probe** on two paths. One probe names all such attempts to one target, and it is repeated every 250 ms at most.
2. The target's lane answers at once, with its boot and with each attempt's bits. A call that it has not seen is copied on the other path, which costs no certainty. One that it has answered gets a new attempt, unless the reply comes within a tick.
3. A node that has answered nothing for 300 ms is reached by a bypass, of which the whole node has 16. After 600 ms it is suspect. Gossip, surveys and dispatch probe in the same way, without naming attempts.
4. The last relay still reports a machine that refuses connections, and the sender still tries for itself.

**Invariant 5. A node is suspect only while it owes an answer to a frame or a probe, and suspicion decides no outcome.** So a reply that is held for long makes nobody suspect, and a wrong suspicion can only add doubt.

This has a price. Today's second path hides a dead relay from every call. Now an ordinary call that was inside it loses 150 ms and three crossings, which is about 220 ms on 400 nodes. If the tail suffers, copy all writes, and pay the bytes.

### The backup number, and the order

The numbers of full backups and of points become atomic maxima of the node.

1. A reader checks the sender's order, and raises the numbers, before it posts or passes on anything of the frame.
2. A sender reads them after it has taken the link's buffer, and so after the last label went in.
3. A leader reads them after its commands are queued and before it proposes them, as today. They are raised from the catalog before any lane starts.

**Invariant 6. Nothing before one shard's barrier was caused by something after another's.** Each step of a cause is either a frame, which by rules 1 and 2 carries a number at least as high as its labels had, or a post within a node, whose lanes read one number.
With a number for each lane, as in the prototype, an envelope between two lanes would bring none, and a backup could hold an effect without its cause.

The receiver judges a label's order as it judged a relayed frame's. `Bootstrap.Hears` must be split for that, because its challenge writes to a map of the control loop.

### The cluster's time

Labels carry no time, just as relayed frames carry none today. Every direct frame of any lane does. The node has one interval, one set of bounds on each peer's clock and one note to echo for each peer, all under one lock.
The reader applies a frame's note before it passes on any message, so a new era still arrives no later than its effects. The keeper stays on lane 0.

**Invariant 7. The intervals of all nodes have a point in common.** The proof in [one time](2027-01-10-one-time.md) stands, since a lane only adds round trips between the same two clocks.
The local clocks must be read inside the lock. `Interval.at` with an earlier reading would narrow the interval, and so spend time that no keeper has.

An interval for each lane would be sound too. But the keeper's narrowing would have to be passed between the lanes, and each lane would need its own quorum of fresh readings.

### Logs, and a missing one

A **layout** is a generation and a number of lanes. The logs are in `logs-GENERATION-COUNT/LANE`, and their marks and lasting receipts are named alike. Today's `log` is generation 0 with one lane, under today's names.
The layout's name is also kept beside the marks, and synced beside the lasting receipts. A blank folder adopts that name, so a true disk that is put back is judged as it is today.

**Invariant 8. No group is trusted on the evidence of another log than the one that holds its promises.**

- Within a layout, each log has its own evidence. So one that is missing, damaged or older is just today's lost log, for its groups alone. The folder's name says that it should exist, even after a reboot.
- If any log is missing or replaced, no lane takes a blank replica for a new one. `SpendFirstDisk` waits for the syncs of all lanes, and `Past.Joined` gets the groups of all logs.
- If the folder's layout is neither the recorded one nor an unfinished change from it, all its groups count as rolled back, and it is rewritten under a higher generation.
  Otherwise a copy from before a change would match the marks and vouchers that were left behind.

A node is stuck if any of its logs is. It is ready, has resigned or is sealed for an upgrade only when all its lanes are.

### More or fewer cores

Any layout is correct on any number of cores, so changing it is only for speed. We first meant to change it after a clean stop with every store checkpointed. That is not enough, because a log also has votes,
recovery states and entries that are acknowledged but not yet applied. Nor does a resized machine always stop cleanly. So the logs are copied at the start, before any lane runs.

1. Open the old logs with all of today's checks.
2. Write each group's whole state into its new log, under a temporary name. Write the new marks and receipts with the same verdicts and floors. All marks of a node have one id, which is kept.
3. Sync, and rename the folder. This commits the change.
4. Record the new layout beside the marks and the lasting receipts. Then delete the old logs and their evidence, and start the lanes.

**Invariant 9. A change of layout loses no promise, and verifies no group that was not verified.** Nothing is promised until step 4 has ended, so until then both layouts have the same content, and a crash leaves one of them whole.

The node keeps its layout, and says why, if the folder is blank or rolled back, the catalog lacks one of its groups, the disk lacks room, or the logs hold over 512 MiB. The last keeps a restart within its ten seconds.

### Data of `a46fcb10`

Its folder is generation 0, so it opens as it does today, and is then changed like any other. No store moves, and log entries are copied as bytes, with the version of their rules. Backups have no logs, so they are untouched.
A placement without a stripe takes that of its parent, or else its id modulo 64. Founders' shards have consecutive ids, so they spread well, and a move that is under way stays in one lane. A cluster that has grown much may be uneven until forks cross lanes.
Frames and the catalog's changes take a new form, so this needs an unreleased cluster version, and a new `RulesRevision`.

### What is deleted

- `mesh/order.go`, the kind `relayed`, `enclose`, `receiveRelayed`, frames without a preamble, and the echoes and frame windows of distant peers.
- `latestCalls`, `callSequence`, `recentWrites`, `mayCopy`, and the use of `LostSince` to decide doubt.
- The backup numbers, the interval and the clocks as fields of `Mesh`, and the rule that only a node with one thread uses `aside`.

### The option that we keep in reserve

All lanes could share one log, with one writer that syncs their batches together. That needs no layouts and multiplies no syncs. But it is full near 90,000 shipments a second, which is about 30 cores, and `wal.Log` belongs to one loop throughout.
It was not measured. If the first experiment puts most of the lanes' cost on syncs, prototype it before building the change of layout.

## What is left of the prototypes

Each patch was applied to `7eaf9511` with `git apply --3way`.

| Prototype | Applies | Of use |
|---|---|---|
| Lanes | All 18 files, and it compiles | The wiring in `engine` and `frontend`. By the code it cannot take a write any more: each lane's mesh has its own interval, and none hears the keeper. We did not run it. It also has a port, a store folder and bounds for each lane, and handles no fault. |
| Lanes with the other work on speed | 47 of 48 files; the conflict is in generated code | Not compiled. Packing and the rest are independent of this design. |
| Labels, steering, local jobs, imitated parallel commits | 39 of 42 files, with one small conflict in each of `engine.go`, `mesh.go` and `shardhost/leader.go` | Not compiled. Keep the counters, the control program, the steering and the hints. Its 102 lines of labels run on the loop and check no bounds, so write those anew. |

So run the two experiments on `a46fcb10`.

## The order of work

### First, the interfaces

One person lands these with one lane and no change of behaviour, since they touch everybody's files. That step also moves the time out of `mesh`, moves `Host.Serve` into `replica/serve.go`, and adds the fields
`Placement.stripe`, `Call.sequence`, `Call.fence`, `Reply.boot` and the probe's messages. It renames `mesh.SendInLane` to `SendOrdered`, because "lane" has another meaning there.
Work on the experiments, the window, the label's codec and the layouts needs none of this, and can begin at once.

```go
package lane // platform/lane

type ID uint8     // Zero is the control loop.
type Stripe uint8 // Below 64, or Control.
type Count uint8  // The lanes that hold shards. With one, that is lane 0.

const Control Stripe = 64

func CountFor(cores int) Count
func (c Count) Of(s Stripe) ID

package clock // transport/clock; safe on any goroutine

func (n *Node) NoteFor(peer uint64) Note
func (n *Node) Hear(peer, boot uint64, note Note, isEcho bool)
func (n *Node) SampleWall(peer uint64, wall, notBefore time.Duration)
func (n *Node) Time(nodes []uint64) (Time, bool)
func (n *Node) KeepTime(c Catalog) // Only on lane 0.

package mesh

// A Channel is zero for a trunk.
type Channel struct{ Local, Remote lane.ID }
type Network interface{ Send(address string, c Channel, frame []byte) }

// A Node is what the lanes share. It is safe on any goroutine.
func NewNode(c NodeConfig) *Node
func (n *Node) NewLane(id lane.ID, l loop.Loop) *Mesh
func (n *Node) Receive(frame []byte, done func()) // Runs on the reader.
func (n *Node) HearOfBackup(id uint64)
func (n *Node) LatestBackup() uint64
func (n *Node) SetStuck(id lane.ID, stuck bool)

// A Target is a stripe or a lane of another node.
type Target byte

func (m *Mesh) SendTo(node uint64, t Target, kind Kind, p Priority, msg Message) // Priority gains Urgent and OtherPath.
func (m *Mesh) Await(node uint64)    // A probe has left.
func (m *Mesh) Answered(node uint64) // A reply has come.

package window // raft/window

type Verdict int // First, Copy or TooOld

func (w *Window) Admit(sequence, fence uint64) Verdict
func (w *Window) Answer(sequence uint64)
func (w *Window) State(sequence uint64) (seen, answered bool)

package router

// ShardMap gains Stripe(group uint64) lane.Stripe.
// Replicas gains State(group, caller, sequence uint64) (seen, answered bool).
// Config gains Lane lane.ID, Lanes lane.Count, Boot uint64 and Sibling func(lane.ID) *Router.
func (r *Router) Adopt(req *Request, group uint64) // Safe on any goroutine.

package wal

type SetOptions struct {
	Options
	Wanted lane.Count
	Stripe func(group uint64) (s lane.Stripe, known bool)
}

func OpenSet(o SetOptions) (*Set, error)
func (s *Set) Count() lane.Count
func (s *Set) Log(id lane.ID) *Log
func (s *Set) AnyReplaced() bool

package replica

// Hosts is what the rest of the node sees of all lanes. It is safe on any goroutine.
func (hs *Hosts) Arrange(wanted Arrangement)
func (hs *Hosts) Status() []Status // As of each lane's last tick, so it decides nothing about safety.
func (hs *Hosts) On(group uint64, f func(*Host)) // Runs f on the group's lane.
func (hs *Hosts) Each(f func(*Host, func()), done func()) // Runs done on lane 0 once every lane has reported.
```

### Then five packages of work

Each owns its files, and adds its own test file to `testing/sim`. The owner of the first also reviews every change to `transport`. The counts are targets.

| Work | Files | Tests in the simulation | The count that shows its gain |
|---|---|---|---|
| **1. Links and labels** | `transport/mesh`, `clock`, `tcp` and a new `label`; `sim/network.go`, `sim/intervals.go` | A relay dies, stalls or drops labels. Backups and points are taken while envelopes cross relays and lanes. A given-up node sends through a relay. A new era begins under load. The codec is fuzzed. | On 24 local nodes at 2.1 hops, relayed bytes fall from 7.8 KB a shipment to under 5.5. Lane 0 runs no task for a label in transit. Trunk frames a second are within 5% for one and three lanes. |
| **2. Calls** | `transport/router`, `raft/window`, `replica/serve.go`, the protobuf files of calls | First a model check of invariants 3 and 4. A copy comes after its refusal, a restart, a deleted replica and a move. A request in doubt changes lanes while the catalog is down. A leader is killed. | With shuffled labels and no loss, there is one attempt for each request and no `NOT_YET`. Probes are under 1% of messages. A killed leader costs at most 0.25 s. |
| **3. Logs** | `raft/wal`, `cluster/identity`, `engine/earlier_build.go`; `sim/volume.go`, `sim/two_disks.go`; the stored fixtures' tests | Power is cut at each write of a change of layout. One log is missing or older, with and without a reboot. A copy from before a change returns, with vouchers. Counts go 1, 3, 2, 1. Each stored fixture opens with three lanes. | A change of 512 MiB adds under 3 s to a start. Syncs a second for each core are no more than on four-core nodes. |
| **4. Lanes** | The rest of `engine` and `raft/replica`; `frontend`, `shardhost`, `node`, `platform/lane`, `platform/loop`; `sim/node.go` | Each node draws one to three lanes from the seed, in all existing tests. One lane stalls. No lane deletes another's store. Overload follows a pause, and ends. An upgrade and a planned stop cover all lanes. Real nodes run under the race detector, since the simulation has one thread. | The busiest loop is under half at 2,900 a core, and lane 0 under 0.1 cores. CPU time is within 5% of one loop's. One node of 24 cores completes at least 89,800. |
| **5. Placement and measuring** | `cluster/catalog`, `cluster/dispatch`, `tools/bench`, `client`; `sim/flat_test.go` | Stripes stay even through founding, growth, shrinking and restores. Old catalogs get stripes. On 1,000 nodes no count grows faster than log N. | It runs both experiments first, and prints bytes, hops, frames, syncs and loop time for the others. Lanes' leaders differ by at most one. |

The window lands before labels are turned on, since it is right under today's frames too. The shared backup number, the shared time, the layouts and the change of routers land before any node has a second lane.
Labels and lanes do not wait for each other, except that lanes outside one cell need the trunks. Removing step 3 or 5 of the refusal, either of the first two backup rules or the check of the layout must each fail a test.
Confirm on three nodes of 16 cores and on 48 machines, and go to 400 only with a finished build.

Forks across lanes come last, in the fourth package. A parent tells its successors that they are new, and gives them their store, by plain calls within one host. Those must become posts, and need a review of their own.

### Where other work touches this

- **Weighted cells** change slots by moves, and so need nothing new. Cells of like machines also keep lane connections few. A node's speed must be measured over all its lanes.
- **Merging shards** needs both parents in one host, so it needs equal stripes, and therefore forks across lanes. A merged group has a new id, and so new windows.
- **Smaller write sets** are the largest saving of bytes after labels. They stay on lane connections, and should be packed on the apply loop.
- **Steering** is in the client, and knows nothing of lanes. By itself it took the usual p99 on 400 from 322 to 206 ms (measured). Land it first, so that it is not credited to labels.
- **Local jobs** saved 8% of the bytes on 48 (measured), and the roofline above assumes them. Dispatch stays on lane 0, so each lease changes lanes. It took at most 0.1 cores, which must be checked again at 64.
- **Parallel commits** would send urgent labels, and may assume no order among them.
