# The independent check of the promises at 7f921593

The unchanged program ran as separate processes, on four cores of a shared machine. Of 261 promises, 214 held, 8 were broken by new finds, 3 only by known bugs,
and 36 were not checked. ["Held"](results/2027-01-09-verdicts-7f921593.tsv) covers only what its evidence says, which is often one part of a promise.
The README's known losses and wrong answers were not provoked. Nothing acknowledged was lost or doubled, except in p9, which accepts a loss on purpose.

The four finds concern time or isolation, need no fault, and show on 41c8fb7b too: journal-readers-stall-shards, many-processes-outrun-foresight,
many-message-names-refuse-neighbour and concurrent-deployments-answer-late. Each has a file in `journal/bugs`.

All 121 planted violations were caught. The probes of `misc.py` have none, nor have the rules of `iso.py` on backlogs and slow deployments.

## The runs

```
Runs of e2e/promisecheck. p1 to p4 had -node-flags "--cores 1 --memory 768MiB", and p5 to p10 the same with 512MiB.
p1  -seed 79101 -nodes 5 -grow 1 -duration 130s -faults plain -rate 8 -story-rate 15 -audit 6 -ballast 10 -points -plant
    FAILED G3-slow: two 504s took 7.7 and 7.9 s. Their node answered none of the steady load for 2 s just after a peer
    came back from a pause of 23 s and a partition healed. The cores were 70% busy. Not repeated, and no cause is known.
p2  -seed 79102 -nodes 3 -duration 120s -faults all -power -rate 8 -story-rate 15 -audit 6 -ballast 10 -storm 2000
    -ops index,backup,roll -recover 60s: held.
p3  -seed 79103 -nodes 6 -procs 1 -duration 150s -faults harsh -rate 8 -story-rate 15 -ballast 10 -tokens -tenant acme -recover 60s: held.
p4  -seed 79104 -nodes 3 -duration 70s -faults kill,pause -ops roll -bin millrace-v2 -upgrade millrace -upgrade-version 3
    -rate 8 -story-rate 10 -ballast 5 -python PYTHON: held.
p5  -seed 79105 -nodes 5 -grow 1 -procs 1 -duration 130s -faults harsh -aim -rate 6 -story-rate 8
    -stories relay,circle,hub,mirror,triplets,suspend,queue,belated -audit 5 -ballast 5 -recover 50s
    FAILED timer-late: 7 timers up to 5.2 s late, with one replica cut off and another 596 ms away. That fits slow-pair-late.
p6 to p11 had -stories none -ballast 0.
p6  -seed 79106 -scenario far-pair:860 -nodes 3 -duration 20s -rate 5: FAILED as known, 183 timers up to 10.4 s late.
p7  -seed 79107 -scenario roles -tokens -nodes 3 -rate 3 -duration 10s: held.
p8  -seed 79108 -scenario recover-calls:200 -nodes 3 -rate 0 -duration 10s: held.
p9  -seed 79109 -scenario two-stale -nodes 3 -duration 5s -recover 20s -rate 8
    FAILED as intended: the shards waited, and after the accepted loss the checker found the writes that were gone.
p10 -seed 79111 -scenario shares -nodes 12 -procs 1 -duration 25s -rate 24 -feed=false: held.
p11 -seed 79112 -nodes 3 -procs 1 -duration 45s -faults kill -ops roll -bin millrace-55b86ba7 -upgrade millrace -upgrade-version 3 -rate 8
    VOID: the roll left one node on the old build, so no switch could come, and the run was ended after 150 s.
First attempts at p1 and p2, outside a namespace, were VOID: their ports lay in the ephemeral range and were in use.

New recorders, which are not in the repository.
iso.py floods three one-core nodes, and records and judges a light process beside the flood.
i1  D=12 iso.py none expressions decisions deploys names sends same_name tenant_starts tenant_requests tenant_timers loops
    cycles journals feeds whys elements: names and journals FAILED; the counts of deploys and tenant_timers gave the other two finds.
    In i1 the scripts of expressions, names, sends and same_name passed the limit of steps, so the last three were costly only at first.
i2  iso.py journals:600 tenant_timers:20 many_timers:40 names journals:1500 FAILED, and deploys:200 had 14 calls unanswered.
    The controls tenant_timers:1, one_name and journals:100 held.
i3  LOOK=1 LATER=27 D=8 iso.py many_timers:10: FAILED.
i4  iso.py names:8000 FAILED, deploys:60 took 9.4 s, and one_name:8000, many_timers:1, deploys:3 and storm held.
    fanout loaded 2.85 million subscribers by a mistake of the loader, and showed unfit-signals-accepted.
i5  iso.py journals:1500 many_timers:10 names:8000 deploys:60 on 41c8fb7b: all FAILED.
i6  iso.py fanout: held, 502,999 subscribers in 2.2 s.    i7  D=35 iso.py tenant_starts: held, with shares of 38:62.
w   journals:1500 and many_timers:10 again, through the finds' scripts: both FAILED.
c2  conn.py (seed 79201): Kafka, webhooks, REST and both exports through 12 faults: held. Its one FAIL line, on /problems, was
    the probe's mistake, since the problem was listed by element. c1 was VOID, because Kafka's files were not linked.
m1  misc.py models dev outage tls disk foreign tour oidc: held, but outage was VOID, since its two kills stopped no shard.
m2  misc.py outage: held.    m3  misc.py outage replace: held.
kit A Go test of millracetest held, and its three cases that must fail did.
v1  millrace verify --seed 79110 --duration 1s --nodes 3 --faults kill --rate 1: exit 1 for NOT EXAMINED, as intended.

k1, k2: the reproductions of 32 known bugs. lost-disk-beside-reboot, reboot-beside-dead and
fence-blocks-majority stand, and 29 held. The cases of long-suspension-loses-message, position-names-no-cluster and
given-up-nodes-serve-again are among those, although the documents still list issues of those names. So the cases no longer show what remains.
```
