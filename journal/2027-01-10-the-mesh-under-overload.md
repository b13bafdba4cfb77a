# The mesh under overload

Date: 2027-01-10

## The problem

[On 400 machines](runs/2027-01-10-where-the-time-goes-on-400.md), goodput fell from 761 to 522 a core under overload, timers were 110 s late, and one cell refused starts for 80 s after the load.
Nothing may add traffic or work in answer to overload. These did. The figures are from that run's counters, and the links between them are our reading of the code.

1. **Starts got past admission.** A start that was in doubt went as an ordinary write, since it might be stored already. Inquiries and their findings took two paths and a reply one, so a finding overtook the refusals of a slow node, and those
   starts were taken for lost. So were those that waited while a lead moved. A node gave up about 45,000 attempts in the run. **The slower a cell answered, the more starts it had to accept.**
2. **Slow relays were judged by fixed limits.** Every node passes 6% of hold-ups under overload. Round trips were capped at 50 ms before they were compared, and the median link had 71. A distant node that was slow and also late counted only as late, which paths ignored.
3. **So was lateness.** A distant node was pinged after 100 ms, asked about after 150, bypassed after 300 and suspect after 600, while a round trip took 230 on average. A late node had all replicas of its groups pinged by all nodes: one of the stuck cell got 871,000 such pings.
   The bound of 16 bypasses was on those in use, so a node could open eight new connections a second.
4. **The shedder did little in a large cluster.** It forgot a refusal after a second, and each node sent each shard under six starts in that time.

## What was built

| | |
|---|---|
| One path | Second copies, races, their verdicts and the priorities `Urgent` and `OtherPath` are gone. A finding now follows the reply on the same path. A relay still goes round a link that does not answer. |
| Relay delays (`mesh/slow_relays.go`) | Each label says how slow its sender's median link is, for about one byte. A relay at over twice the usual delay counts as two hops, and one at over four times is avoided. |
| An allowance | A distant node may answer as much later as the delays on its path explain, up to 2 s, before it is pinged, asked about, bypassed or suspect. |
| Bounds | 320 inquiries a second for each lane, with the routes in turn. 16 nodes bypassed to within 20 s, and none that crawls. No check of a route whose leader is answering other calls. |
| Starts in doubt (`frontend/repeats.go`) | They go through admission. If one is refused, a linearizable look-up decides: one that is stored is repeated as a write, and otherwise the refusal is final. Without an answer it is tried again, and ends as unknown. |
| The shedder | A second refusal stops a shard's starts for 2 ms for each node of the cluster. The share is cut by half, and doubles in 90 ms. |
| Cheaper look-ups | The router's tick goes through a list of the attempts that are waiting, and the mesh keeps nodes and paths in slices. |

Messages and signals that start processes are still exempt from admission when they are in doubt. No look-up can tell that one of those was not stored.

## The questions for separate machines

These were written before the machines were started. The simulation charges nothing for a packet, and local nodes share their cores, so neither has slow relays as real ones are.

1. Do 96 unequal machines accept at least as much under overload, with timers no later, and is ordinary load no slower? That is about the smallest size with three hops and some very slow cells.
2. Do twelve machines lose more than 3%? Local runs on a shared machine vary by more than that.

## On 96 machines

Each had two cores and 10,000 residents, and ten generators steered. The four turns ran in the order of the columns, **once each**, with `bench shipments`. For the last two, 16 machines also ran two busy loops and 8 ran six,
and the servers' figures are from 88 of them. The new build lacked the shedder's rule for late timers and waiting calls. No answer was wrong.

| | Before | After | Before, with slow machines | After |
|---|---|---|---|---|
| **2,250 a core for 30 s** | | | | |
| Accepted a core | 1,481 | **1,602** | 1,103 | **1,310** |
| Latest timer in a journal, and as a client saw it, s | 1.5, 1.3 | 1.5, 1.5 | 1.9, 8.0 | 1.6, 4.6 |
| A start's p99, and a publication's, ms | 1,538, 1,213 | 530, 1,144 | 1,307, 1,763 | 1,056, 1,418 |
| Job results and publications that were refused | 0 | 0 | 71,109 | 29,573 |
| Those that timed out | 0 | 0 | 9,580 | 10,456 |
| A node's inquiries a second | 320 | 155 | 325 | 105 |
| Its attempts that were given up | 1 | 0 | 130 | 6 |
| Its pings, of the mesh and for leaders | 98, 139 | 32, 7 | 455, 235 | 42, 18 |
| Its peers at the end | 53 | 51 | 80 | 64 |
| Messages relayed by each of the eight slowest, a second | | | 29,000 to 51,000 | 1,300 to 17,000 |
| **500 a core for 15 s** | | | | |
| A publication's median and p99, ms | 57, 101 | 54, 96 | 65, 124 | 67, 138 |
| KB sent, and messages relayed, for a shipment | 14.5, 38 | 11.6, 26 | 15.0, 42 | 11.6, 27 |

So goodput rose by 8%, and by 19% among slow machines. **The old build did not collapse here as it did on 400**, so this does not show that the collapse has ended. Among slow machines a publication's p99 at ordinary load was 11% worse.
The changes were not run one at a time on machines. One path alone had given 7% on 400.

Calls, relays, sockets and the router's tick took 31.4% of the engine under overload before, and 27.8% after. At ordinary load that was 27.0% and 25.4%.

## On twelve machines

Three clusters each ran the old build, the new one twice, and the old one again. Twelve nodes relay nothing, so this is mostly the shedder. No answer was wrong. Both sizes together took 70 core-hours.

| | Before | After |
|---|---|---|
| Accepted a core, of 3,000 | 1,598, 1,683; 1,611, 1,511; 1,731, 1,609 | 1,708, 1,780; 1,700, 1,472; 1,714, 1,623 |
| Latest timer in a journal, s | 0.5, 0.7; 0.6, 0.7; 0.8, 0.5 | 0.5, 0.8; 0.6, 1.5; 1.1, 0.7 |
| A publication's median at 1,000, ms | 55, 66; 62, 119; 51, 68 | 60, 66; 62, 70; 55, 74 |

Goodput is 2.6% higher on average, which is within the noise. The medians rose from turn to turn with either build, and cannot show a difference of 3%.

## The shedder by itself

In a model, 2,240 starts a second are offered to one shard. A pair is the share of its capacity that was used, and the starts that it had to refuse itself in a second. The last row is what was built.

| | 400 nodes, room for 100 | For 700 | For 2,000 in every other second | 12 nodes, room for 700 | For 2,000 in every other second |
|---|---|---|---|---|---|
| Before | 99%, 895 | 100%, 680 | 71%, 823 | 99%, 94 | **14%**, 385 |
| A memory of 3 s, and harder cuts | 99%, 395 | 99%, 372 | 30%, 382 | 99%, 64 | 14%, 391 |
| Quick growth alone | 99%, 1,741 | 100%, 1,291 | 99%, 1,065 | 99%, 279 | 85%, 261 |
| **Quick growth and the pause** | 99%, 609 | 99%, 414 | 65%, 562 | 99%, 214 | 82%, 176 |

## What went wrong

- **A longer memory was our first design.** In the simulation it cost a quarter of the goodput, 11,548 starts against 15,451, and failed `TestACellWithASlowMachineSurvivesOverload`. A leader's admission swings, and the shedders were still shut when it opened.
  That showed the old shedder's own fault in small clusters, in the table's last column.
- **Quick growth let bursts in.** `TestAFloodOfThrowersIsRefusedAndThoseAcceptedStartTheirInstances` failed for 5 of 8 seeds, against 1 before. So the share does not grow while the reason is that calls wait or timers are late, and all 8 passed.
- **The simulation reproduces only a part.** `TestOverloadEndsInACellThatIsSlowToAnswer` has 18 nodes and one slow cell. Its timers were 4.1 s late before and 3.0 s after, and it accepted 15,451 and 15,168 starts. Both builds refuse starts 10 s after the load, so [that stays open](bugs/2027-01-10-overload-outlasts-load.md).

`TestAStartInDoubtIsStillAdmittedOrTrulyRefused` fails if such a start is exempt again, and also if it is refused whatever the look-up finds. The model in `testing/models/attempts` does not have the look-up.

## What is still in the way

- **Waiting for flushes is unchanged.** A hop waits half an interval and its control loop's lateness. Only more packets or fewer hops shorten that, and [other intervals and overlays](2027-01-10-lanes-and-labels.md#what-has-failed) gained nothing.
- A link has one queue, so a start that was passed on is not overtaken by accepted work. The shedder only keeps such starts few.
- Nothing refuses starts because the overlay as a whole is slow. The usual relay delay could be the signal, but distance would have to be taken out of it.
- The slowest machines still had about 90 peers of 95. We suppose that each other node bypasses to one before its delay is known.
- The slowest followers were 36 to 40 s behind, 30 s after the load, with either build.
- On 400, leads moved 5,151 times, 3,720 of them for hold-ups. Each move has all nodes look for the leader.
