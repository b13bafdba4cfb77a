# The independent check of the promises at 954f2048

The unchanged program ran as separate processes, on five cores of a busy machine. Two checkers judged the clients' records. `pc` is `e2e/promisecheck`. `ec` is a new recorder, which is not in the repository.
It recorded 167,306 attempts of the Go client, its workers, Zeebe's protocol, REST, webhooks, Kafka intake and the Kafka export, beside deployments, migrations and suspensions, while nodes, `connect`, the exporter and Kafka were killed, paused and cut off.

They caught all 100 and all 34 planted violations. Some rules have no plant, among them those of G5, G41 and G47.

It found four bugs: rollback-drops-repeated-webhook, other-keys-version-hides-input, in-doubt-repeat-forgotten and clocks-let-later-message-lapse-result. Each has a file in `journal/bugs`.
It also showed slow-pair-late, fence-blocks-majority, reboot-beside-dead and most-clocks-wrong. In e4, 15 lost Kafka records and one out of order were not traced. A later check lost 12 of 2,000 in that way at 954f2048, and none of 21,344 after the fixes to receivers.

## Runs

Builds: 954f2048, except a8, a9, e9 and e10 (3bddc782), a10 and e11 (7739e364), b4 (41c8fb7b) and a6 (41c8fb7b to 954f2048).

| run | verdict |
|---|---|
| a1, a2, a3, a5, a6, a8, a9 | held (notes only: refusals just after outages, 503/504 beside other shards' outages, two 503 in the upgrade) |
| a4 | broken: recall-overtaken 1, timer-early 8 |
| a7 | VOID: a journal got 404 in the final read. Probably `-tenant` with `-audit`, which uses other tenants; not traced. a9 repeats it without `-tenant -tokens`, and held |
| a10 | two overdue timer starts fired 2 s after a deletion whose reply named all nodes as unreached, which the manual allows; else held |
| b1, b3, b4 | recall-overtaken 10 of 471, 3 of 485, 8 of 420; also wrong-place, from stamps of clocks that are behind. b2, the control, held |
| c1, c2, c3 | slow-pair-late, fence-blocks-majority and reboot-beside-dead. c1 is a violation; c2 and c3 show as notes. All verdicts are from the reports, and not from exit codes |
| e0 | first: VOID, the build had failed. Second: C3 1 |
| e1 | C3 13; C21 1 record lost (after a migration; not traced) |
| e2 | VOID: n1 got SIGKILL as Kafka was restarted, probably by a fault of the recorder. `connect` then used all its CPU, and the run was ended |
| e3, e6, e7 | C3 54, 14, 23; else held |
| e4 | C19 1 lost (rollback), C21 16 lost (one traced) and 1 out of order (not traced) |
| e5 | C19 1 lost (fits the rollback) |
| e8, e9, e10, e11 | held. e11 is like e4, on the mended code |
| `outage.py BIN DIR kill`, `outage.py BIN DIR pause plant` (954f2048) | held but for the plant: G5 1,306 refusals and 2 returns, G12 39, G47 2,658 |

Commands (pc also had `-bin`, `-dir` and `-port 12000`):
```
a1 pc -seed 770101 -duration 150s -nodes 5 -grow 1 -faults plain -rate 8 -story-rate 15 -audit 6 -ballast 5 -plant
e0 ec -duration 15s -faults none -rate 2
a2 pc -seed 770102 -duration 150s -nodes 4 -faults plain -ops index,roll -rate 3 -story-rate 20 -stories mirror,triplets,relay,circle,queue,paths,migrate,suspend -audit 8 -ballast 0 -aim
e0 ec -duration 15s -faults none -rate 2
e1 ec -seed 770201 -duration 130s -rate 3 -grow 1
a3 pc -seed 770103 -duration 150s -nodes 5 -grow 2 -faults harsh -rate 8 -story-rate 12 -audit 5 -ballast 5 -power -points
e2 ec -seed 770202 -duration 150s -rate 5 -redeploy 2s -stories hook,kafka -faults ckill,cpause,cterm,ccut,cresets,kill,kill2,isolate,kpause,xkill,pause
e4 ec -seed 770204 -duration 70s -rate 24 -redeploy 2s -families k4,h4 -stories hook,kafka -faults kill,isolate,cpause,slow
e3 ec -seed 770203 -duration 150s -nodes 5 -grow 1 -rate 14 -stories go,zeebe,cas,deploy,await -faults kill,term,pause,isolate,deaf,halves,ccut,cresets,slow,kill2
a4 pc -seed 770104 -scenario far-cell:300:-200 -nodes 6 -duration 50s -rate 2 -story-rate 8 -audit 8 -ballast 0
e5 ec -seed 770205 -duration 150s -rate 4 -redeploy 8s -families h0,h1,h2,h3,k0,k1,k2,k3 -stories hook,kafka -faults ckill,cpause,cterm,ccut,cresets,kill,kill2,isolate,kpause,xkill,pause,halves
a5 pc -seed 770105 -duration 120s -nodes 4 -faults disk -ops backup,index -rate 6 -story-rate 8 -audit 3 -ballast 2 -python .clients/python/bin/python
a6 pc -seed 770106 -duration 120s -nodes 3 -faults plain -ops roll -rate 6 -story-rate 10 -ballast 2 -bin millrace-41c8fb7b -upgrade millrace -upgrade-version 3
e6 ec -seed 770206 -duration 70s -nodes 3 -rate 4 -stories flood,go,zeebe,await -faults kill,none,pause,none
b2 pc -seed 770112 -scenario far-cell:300:0 -nodes 6 -duration 25s -rate 0 -story-rate 12 -stories belated -ballast 0 -feed=false
b1 pc -seed 770111 -scenario far-cell:300:-200 -nodes 6 -duration 25s -rate 0 -story-rate 12 -stories belated -ballast 0 -feed=false
b3 pc -seed 770113 -scenario far-cell:30:-25 -nodes 6 -duration 25s -rate 0 -story-rate 12 -stories belated -ballast 0 -feed=false
b4 pc -seed 770114 -scenario far-cell:300:-200 -nodes 6 -duration 25s -rate 0 -story-rate 12 -stories belated -ballast 0 -feed=false -bin millrace-41c8fb7b
e7 ec -seed 770207 -duration 170s -nodes 4 -grow 2 -rate 4 -redeploy 10s -families h0,h2,k0,k1,k2,k3 -stories hook,kafka,cas,go -faults ckill,cpause,ccut,ccut,kill2,killall,isolate,kpause,xkill,deaf,halves
c2 pc -seed 770122 -scenario fenced-return -fence 3s -duration 22s -nodes 3 -rate 5 -stories none -ballast 0
c1 pc -seed 770121 -scenario far-pair:860 -duration 20s -nodes 3 -rate 5 -stories none -ballast 0
c3 pc -seed 770123 -scenario dead-and-reboot -nodes 5 -duration 30s -rate 5 -strict -stories none -ballast 0
a7 pc -seed 770107 -duration 150s -nodes 4 -grow 1 -faults plain -rate 6 -stories none -audit 4 -ballast 0 -short-window -tokens -tenant acme
e8 ec -seed 770208 -duration 70s -rate 6 -redeploy 5s -families h5,h6,h7,k5,k6,k7 -stories hook,kafka -faults ckill,cpause,ccut,kill,kill2,isolate
a8 pc -seed 770108 -duration 150s -nodes 4 -grow 1 -faults plain -aim -rate 4 -story-rate 14 -stories all -audit 4 -ballast 2
e9 ec -seed 770209 -duration 150s -nodes 3 -grow 1 -rate 2 -redeploy 8s -families h0,h2,h5,h6,h7,k0,k1,k2,k3,k5,k6,k7
a9 pc -seed 770107 -duration 100s -nodes 4 -grow 1 -faults plain -rate 5 -stories none -audit 4 -ballast 0 -short-window
e10 ec -seed 770210 -duration 90s -rate 9 -redeploy 4s -families k4,h4,h1,h3 -stories hook,kafka -faults kill2,isolate,cpause,ccut,ckill,ccut
e11 ec -seed 770211 -duration 80s -rate 18 -redeploy 2s -families k4,h4 -stories hook,kafka -faults kill,isolate,cpause,slow
a10 pc -seed 770110 -duration 110s -nodes 4 -faults plain -ops index,roll -rate 2 -story-rate 18 -stories mirror,triplets,queue,paths,migrate,suspend,belated,modify,freeze -audit 4 -ballast 0
```

## Checked, and held apart from the above

- Unchecked in the earlier record: G12 (not its limits), G41, G47, A7 (not the pause at 512), A21, C4 (Close and deadlines), C5, C6 (not "none leased to nobody"), C7, C8 (not Modify), C9 (not percentiles), C13 (two copies only), C17 (key, and results), C20 (API key and older versions), C32 (one part). C3, C19 and C21 were unchecked too, and broke. G42 only so far as the cluster came back after five floods.
- By pc's audit, in a1 to a4, a5, a8 to a10: its stories for G27, M19, M25, A25, A32, A35 and the meanings of blocks were on. Their counts were not read for each promise.
- Again: B1 to B7, B9 to B12, B18, B19, G1 to G11, G14 to G26, G28 to G33, G35 to G39, G43, G52 to G55, A4, A5, A9, A11 to A13, A16, A19, A22 to A24, A26 to A31, A33, C1, C25, C26, restores and one upgrade, as far as pc's README says.

## Left unchecked

B13 to B16, G34, G48 to G51, most of M, A10, A20, A36 to A38, C10 to C12, C14 to C16, C18, C22 to C24, C27 to C31, HMAC and Basic, the S promises but for S23, and the R and O promises beyond backups, growth, drains and the upgrade.
Not tried: full or stalled disks, two older copies, restored machines, `recover`, the Java and Node clients, and a completed run with tokens.

## Leads

- With some 50 or more live versions for each of ten processes, each `connect` used a whole core, and many webhooks got 503 "cannot say whether the call is a repeat" (e2, on starved cores).
- A webhook gets 503 if a deployment changes its start event between the plan and the write. Nothing is stored, and the repeat works.
- Migration between two processes that have their own Kafka groups was not played.
