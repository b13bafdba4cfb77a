# A check of the fixes to leases, dispatch and clients

It covers `d7072277`, `01d2068b`, `13e1f9a2`, `7fd7f264`, `098dbd24`, `49125669`, `c5f0374d` and `6734eef1`. The nodes ran as processes on four cores of a busy machine.

## Found and mended

- `7fd7f264` caused [a stream to keep a wide window when its worker slowed down](../bugs/2027-01-10-slowed-stream-keeps-window.md).
- Since `d7072277`, a new leader acknowledged an abandonment before it had the leases, and forgot it if it was deposed first. That was found by reading.
- Three finds of other checks still stood: [fenced-poll-leases-to-nobody](../bugs/2027-01-10-fenced-poll-leases-to-nobody.md), [ended-lease-comes-back](../bugs/2027-01-10-ended-lease-comes-back.md) and
  [lost-permit-lowers-limit](../bugs/2027-01-10-lost-permit-lowers-limit.md). Their scripts now hold. A fourth, [renewal-lost-in-reelection](../bugs/2027-01-10-renewal-lost-in-reelection.md), had been mended by `d7072277`.

## What held

Workers polled every node over REST for plain, fenced, limited and renewed jobs with leases of an hour. Each drain was followed at once by a SIGTERM.

| Run | Jobs | Twice | Never | Longest wait |
|---|---|---|---|---|
| Two rounds of a rolling restart, growth and a drain | 3,825 | 0 | 0 | 5.6 s |
| The same with arbiters | 3,950 | 0 | 0 | 9.4 s |
| Drains and rolling restarts right after a node has joined | 2,831 | 0 | 0 | 7.8 s |
| An accepted loss of two nodes with a lagging survivor, growth, and a SIGTERM | 596 | 0 | 0 | not measured |

The median wait was 13 to 15 ms. The longest was always that of the limited type, which pauses for 3 s at each change of its counting shard's leader, planned or not.

`bench shipments` at 500 a second showed no slowdown in two alternating runs of 15 s each. The machine was too busy to show a small one.

| Build | CPU for each shipment | A job's wait | Packets a second for each node |
|---|---|---|---|
| `7db3989f` | 3,490 and 3,260 µs | 41 and 36 ms | 910 and 999 |
| With the fixes | 3,243 and 3,406 µs | 47 and 35 ms | 802 and 999 |

## The changed tests

| Test | Verdict |
|---|---|
| `TestPassedLeasesGiveWayToWhatTheLogHasSaidSince` | Stricter. It used to let an abandonment end a renewed lease, which `TestAbandoningAFetchDoesNotEndARenewedLease` forbids. |
| `TestALeaderKeepsTrackOfOnlySoManyJobTypes` | As strict. It only lets the new leader take its leases. |
| `TestNoUploadIsServedAsSomethingThatABrowserRuns` | As strict. It still compares the whole header. |
| `TestASilentNodeIsLeftWhicheverOthersAreSilentToo` | Stricter. Its freezes are shorter but still twice its limit, and it fails without either of the client's fixes. |

`TestAStreamKeepsItsPaceThroughAnIdleTime` fails without its fix. This check changed `TestANewLeaderOffersNothingUntilItHasTheLeases`, which now demands that an early abandonment is not acknowledged, and repeats it.

## Leads

- `TestAStreamKeepsItsWorkerBusyAndHoldsNoMoreThanThatFinishesInTime` fails now and then for 32 threads with jobs of a minute, which held 112 or 124 jobs where it allows 96.
  It failed in 1 of 21 runs without `7fd7f264`, and in 1 of 22 with the present window. Noise in a round's rate probably lets the window grow once too often.
- A follower that applies write sets notes no renewals or results. If a leader logs one and is deposed before it has the leases, its successor may take that lease as it was before.
- An accepted loss can set a shard's log back, and terms are named by their log index. A running node that has heard of a lost term would then outrank the next donor.
- A node that is told to stop does not wait for its abandonments and revocations.
- The fixes to forms, times, filters and downloads were only read. Of the stock clients, only a stream through pyzeebe's stubs was run, and not under growth or drains.
