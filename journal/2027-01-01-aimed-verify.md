# Aiming `verify` at the promises

Date: 2027-01-01
Status: current

## The problem

Random faults had stopped finding anything: 862,000 requests under 315 fault episodes kept every promise. Schedules made by hand then found lost
writes and wrong answers in the same build, `d6824da`. Some needed a coincidence that the random load never produces, such as a message for a wait with
a deadline. Others were in the record, but no rule looked for them. This work was done from the contract and the documents, without reading the engine.

## The decision

An *episode* arranges one coincidence, under the ordinary load. Like a random round it judges nothing, and the rules remain functions of the record alone.
So they also apply to the random schedule and to the simulation. [docs/verify.md](../internal/tools/verify/README.md#aimed-episodes) lists both.

| option | result |
|---|---|
| Add plans and stories to the random schedule. | Weighed on paper. One more plan changes the shuffle, so no earlier seed could be repeated. One added story was moved out again for that reason. |
| Write an end-to-end test with its own assertions for each defect. | Weighed on paper. It would check one outcome, where a record is checked against every rule. |
| Play episodes from random streams of their own, in place of the random rounds. | Chosen. |

## What the episodes find in `d6824da`

| episodes | nodes, seed | rule | broken in |
|---|---|---|---|
| `deadline-partition`, `deadline-pause` | 5, 1 | `message-beats-deadline` | 44 of 98 cases |
| `deploy-pause`, `deploy-partition` | 5, 1 | `message-starts-deployed`; `signal-starts-deployed` | 24 of 36; 24 of 102 |
| | | `definitions-never-go-back`; `definitions-name-position` | 48 of 96; 104 of 104 |
| `expired-repeat` | 5, 1 | `repeat-renews-message` | 29 of 69 |
| `busy-key` | 5, 1 | `busy-key-loses-nothing` | 1,041 of 1,979 |
| `overload-repeat` | 5, 1 | `stored-start-not-hidden` | 1,186 of 1,561 |
| `join-beside-dead`, `moves` | 3, 1 | `no-false-alarm`; `ready-does-not-blink` | 347 of 1,731; 213 of 803 |
| `reboot-beside-dead` | 3, 1 | `reboot-beside-dead-goes-on` | 1 of 1 |
| `disks-in-turn` | 3, 2 and 5, 3 | `writes-outlive-disks` | 693 of 2,235 and 50 of 5,300 |
| `disks-together`, `disks-in-turn` | 3, 1 | none | A shard stayed down even after `recover`, and the run had no verdict. That now breaks `can-be-read-back`. |

## Rules that changed with the contract

- A repeat renews a message that expired with no taker. `expired-reaches-nobody`, `message-order` and `message-status` allow for that, but only where the
  record has such a repeat at the right time. The new `repeat-renews-message` demands it. A repeat of unknown outcome may take effect at any later time,
  so it excuses any later delivery of that one message.
- A message or signal that would create an instance is a start, and the sender on a busy key may be refused. `only-starts-shed` and `live-work-goes-on` allow
  exactly those, and `shed-start-costs-nothing` now covers the first kind.

## What was wrong at first

- `ready-does-not-blink` first convicted 130 answers of "catching up" during floods, with no fault at all. `/readyz` promises that every replica is caught up, so
  that answer may be true, and the rule asked for more than the contract. It now excuses that one reason during a flood and for 5 s after it.
- `stored-start-not-hidden` first looked for the words "earlier attempt". A refusal that wrongly says that no earlier attempt was stored has them too.
- `recover` with a real loss would need every rule to excuse what was lost. So `disks-gone` arranges that the third replica has everything, and nothing is excused.

## What they found after the fixes

All episodes on five nodes, with seed 1, at `a2e8a4e`: every rule in the table above held. Two others were broken by the fixes themselves. Until they hold, the aimed
schedule runs in `make soak` only, and not in `make test`.

- **`disks-back-end-wait`.** Two disks are wiped, their nodes run for a while, and both disks are put back. The shard still says that their data is lost, and only `recover`
  ends the wait. In `d6824da` one disk was enough, as docs/operations.md says. It is still enough if the node's `--mark-dir` is emptied too.
- **`failover-ridden-out`,** 20 times in `overload-repeat`. A copy of a start that opens a signal wait gets 504 after as little as 24 ms, with every shard live:
  "this start is stored, but its signal waits are not open yet".
