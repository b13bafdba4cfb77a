# Final refusals, when calls overtake each other

Date: 2027-01-10
Status: built

## Problem

A client that is told "refused" must be able to rely on it. Until now that rested on the order of frames: a leader turned away any write that came after a later one of the same caller.
[Labels](2027-01-10-lanes-and-labels.md) overtake each other all the time, and come twice, so that rule would have put healthy calls in doubt. A relayed label can also be lost without anybody's noticing.

The router also made a new attempt after 2.5 s of silence, even to its own node. A leader whose queue was that long logged each request again. That was our guess at why one run with lanes had collapsed.

## Options

| Option | Verdict |
|---|---|
| The proposal: a window of 1,024 numbers, a fence in each retry, and the node's boot in pings and refusals | Not built. At 15,000 calls a second to a shard, 1,024 numbers last 70 ms, so exactly the calls that wait in a long queue would fall out of the window and be logged again. A wrong suspicion would also still have repeated every queued call. |
| **No second attempt while the first can still be judged** | Built. It needs no fence, no floor and no boot. |
| Keeping replies, so that a lost one can be sent again | Dropped, with the cache that did it on lossy links. A lost reply costs a doubt and a second entry, which the request id makes harmless. |

## The rule

1. A write names a term. Only one run of one node ever leads that term, and only that run judges the write. Its router keeps a window for each caller and term, and lets the first copy pass.
2. A refusal is final if the call has passed such a window. A restarted node has none, so no boot is needed. A refusal that has come through a forwarding node can now be final too.
3. An attempt stays open until that run has answered it, a later term has begun, the group has ended, or its time is up. Suspicion only starts a search for the leader.
4. A late attempt is asked about. If it has not arrived it is copied, without doubt. If it is being served it is left alone. If it has been answered, the reply is lost, and a new attempt is made in doubt.

A window is the highest number, up to 512 gaps below it, and a bit for each call that awaits its reply. So it has no length, and a queued call never falls out of it. Windows are in the router, which outlives a deleted replica.

A request changes lanes only between attempts, with its doubt and its deadline, and with the news of which group has ended. Any router takes any request, and runs `Done` on the loop that sent it.

The mesh keeps suspicion, for distant nodes too, so the proposal's probes shrank to the inquiry. The first leaves after 150 ms, or twice the route's slowest recent reply, and at most a second. A call to the node itself is never asked about.

**Cost.** A write that reaches a restarted leader by an old route is in doubt, where it used to be refused for certain if the restart had been noticed. A client's write on an idle route therefore waits for one ping after any loss or restart there.

## How it was checked

- `testing/models/attempts` visits 283,542 states of one write with three attempts, two terms and a successor in another lane. None breaks a promise, and each of 14 mistakes does.
- `router/fleet_test.go` runs the real routers of four nodes, with up to three lanes, around an imitation of Raft. Messages come up to three times, up to 8 s late, and up to 40% are lost. 1,000 seeds of 1,500 writes passed, and the tests run 60.
- The simulation has late copies under kills and pauses, a leader that restarts before it is missed, shuffled labels, and starts that wait for 3 s. With shuffled labels, 2,900 attempts needed no copy and two inquiries.

Each rule was then removed from the code.

| Without the rule that | Failing seeds of the four routers, of 40 | Also fails |
|---|---|---|
| only the first copy is judged | 40 | the simulation, a unit test |
| only a window makes a refusal final | 5 | the simulation, unit tests |
| only a term that was led gets a window | 10 | a unit test |
| another node's refusal leaves the attempt open | 0 | a unit test |
| suspicion leaves it open | 38 | unit tests |
| an earlier term leaves it open | 12 | a unit test |
| giving it up causes doubt | 40 | the simulation, unit tests |
| a queued attempt is not found ended | 40 | unit tests |
| nor is one that has not arrived | 38 | a unit test |
| a refusal settles no doubt | 40 | the simulation, unit tests |
| doubt changes lanes with the request | 7 | a unit test |
| so does the news of the group's end | The run never ends. | |

That a leader takes no write of another term is the replica's rule, and has a unit test there.

## What went wrong on the way

- **The model's first counterexample was harmless.** A request could return to a term that it had left, and be queued there twice. We added a rule against that, and then no removal of it broke a promise: a leader that has been replaced commits nothing that it is sent afterwards. The rule went again.
- **The simulation's first test noticed only one of the removals.** Before a node refuses a start that has a request id, it looks for a first answer, and that hid the router's mistakes. The test now sends none.
- **A slow relay made calls fail for good.** An inquiry and its finding take two paths, and a reply one. If that one was over 100 ms slower, each reply was given up just before it came. `go test ./internal/testing/sim -run SeveralSlowRelays` showed it as 504 for 7 s, and it was the system's fault.
  Now the next attempt and its reply take both paths, and the wait doubles with each missed reply.
- Pings on two paths were each forwarded and answered twice, which failed `TestRareEventsCostANodeABoundedAmount`. Their rounds now take the paths in turn.

## What it gained

**Overload.** One node on two cores, with four times the usual bounds on held requests, was offered 9,000 shipments a second for 24 s. For six of them it was stopped for 180 ms of every 200. The machine was busy with other work.

| Three runs each, in turn | Calls sent again | Shipments completed a second | A publication's p99, s |
|---|---|---|---|
| Before | 7,084; 7,368; 15,319 | 5,918; 5,844; 5,801 | 6.2; 5.8; 6.2 |
| After | At most 2; 8; 6, of about 400,000 | 5,560; 5,872; 5,781 | 5.3; 6.0; 6.0 |

So the repeats were real, and are gone. But they were 2 to 4% of the calls, throughput did not change, and **the old router did not collapse**. The guess about that run is therefore not confirmed, at least not at this size.

**Lossy links.** With 2% of the frames lost on links that are three quarters full, 0 or 1 of 1,712 requests failed in each of six sets of simulated runs. [It had been](bugs/2027-01-02-copies-fill-link.md) 63 or more, because the router copied every waiting call.

**A killed leader** costs about what it did. On three real nodes with 200 starts a second and no other load, the longest start took 46, 27 and 54 ms with `a46fcb10`. It now took 87, 59 and 19 ms, and with three lanes 53, 61 and 30.

## Shorter calls

On twelve nodes, a shipment sends 7.7 calls and 9.1 replies to other nodes, of 2,000 bytes in all. About 700 are its variables, 330 are ids that the client chose, and 300 are the router's own fields. The rest is names, keys and times in the commands.

| Change | Result |
|---|---|
| A call's id is sent as its distance from the caller's, and the receiver adds the shortcut's address to the command | Built. On 24 nodes, the mean call with its label fell from 202–206 bytes to 197–200, in three runs each. |
| A header without protobuf's tags | Not built. It would save about 55 bytes more, for a second codec. |
| Compressing each link | Not built. A kilobyte costs a machine 2 to 6 µs on the measured network, and we expect compressing it at each hop to cost more. |
| Offers and closings without the name, key and process that the other side knows | Not built. It would save about 120 bytes, but changes the shards' protocol. |

So shorter headers cannot bring 400 nodes to 14 KB. What decides is the second path. A client's write other than a start, and an envelope that a client waits for, now take it too (`Request.Urgent`).
On those 24 nodes, at 400 shipments a second, that raised the calls of a shipment from 2.94–2.97 KB to 4.22–4.45, with their relaying. We follow the earlier measurement on 400 machines, where a single path for everything had the worse p99.
One machine cannot show that gain, so a run on many should try both.
