# Refusing starts

Date: 2027-01-01
Status: its throttle is superseded by [flows](2027-01-01-flows.md); extended by [repeats under overload](2027-01-01-repeats-under-overload.md)

## Problem

A start is a quarter of a shipment's work. The rest comes up to five seconds later and may not be refused. So
by the time a queue shows overload, several seconds of surplus have been let in.

## Options

Three pinned nodes with 20,000 residents each, offered about three times their score. Single runs.

| | goodput | latest timer | refusal p99 |
|---|---|---|---|
| Refuse while the queue is long (offered 10,000 a second) | 7,500 | 1.5 s | 185 ms |
| Also limit the rate: cut it while the queue is long, raise it slowly (offered 12,000) | 6,900 | 2.2 s | 116 ms |
| The same on a slower machine, after [the stalls were cured](slow-requests.md) (offered 18,000) | 8,300 | 1.7 s | 178 ms |
| Also refuse at the door, on the shard's behalf (offered 18,000) | 7,300 | 1.0 s | 105 ms |

## Decision

All of them, each for its own reason.

- **The leader's throttle** finds the rate that the shard can finish. Timer lateness, a backlog of checkpoints or
  compactions, and a nearly full disk refuse starts outright.
- **The node that a client talks to** learns from refusals what share to pass on. A refusal from the leader has
  crossed two saturated nodes; one from the door has crossed none, and costs the leader nothing.
- **Late timers get larger batches,** up to four times. A batch takes its turn in the log like any request, so
  with a fixed size a long queue capped timers at 5,000 a second, just when most were due.

## What failed

A queue of 150 ms was at first enough to refuse. One checkpoint then refused more than the 0.1% that the score
allows, though p99 was well within its limit. The first sign must now last 400 ms.

The throttle does not hold the queue short: other requests still take up to 0.5 s at p99 under overload, because
the steps that follow a start arrive after it has let go again. Counting each admitted start's future work would
be the next thing to try.
