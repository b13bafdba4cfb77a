# The independent check of the promises at 4b37015e

Of the 261 promises, 191 held, 25 were broken and 45 were not checked, which are mostly about scale, the connectors and the console.
[Each verdict](results/2027-01-09-verdicts-4b37015e.tsv) has its number of cases. Many about operations and security rest on one to four.

No acknowledged write was lost or doubled under kills, pauses, partitions, bad disks, loss of power, floods or upgrades, within the fault model.
The check's own recorder, which is not in the project, judged 99,251 writes over REST, gRPC and the Go client. Its checkers and `promisecheck` caught all 179 planted violations.
Everything ran on four cores of a busy machine.

The new bugs were refused-result-hides-job, batch-resumes-child-twice, queued-message-dropped-when-full, queued-failure-undoes-retries, queued-failure-drops-completion,
deployment-drops-overdue-starts, recover-releases-incident-reply, suspension-drops-queued-task-completion, paused-node-prolongs-handler and stream-window-miscounts.

## Runs that failed

| Run | Verdict |
|---|---|
| p2 | Void. `-tenant` and `-audit` do not go together. |
| p5 | All three clocks of a cell were 200 ms behind, which is outside the fault model. |
| p6 | Void. The stories assume a dedup window of a day, and `-short-window` makes it a minute. |
| p8 | lost-disk-beside-reboot. Nothing was lost after `recover`. |
| p9 | Probably the same, and recover-releases-incident-reply. 45 answers took over 7.5 s on saturated cores, which did not repeat. One random model stopped at an inclusive join, as the manual's rule seems to demand. |
| k10, k11, k12 | reboot-beside-dead, fence-blocks-majority and slow-pair-late. |
| k13 | A loss on purpose, which the checker saw. |

## The runs of `e2e/promisecheck`

In the runs from l0 on, it only made the cluster and the faults for the other recorder.

| Run | Flags | Exit code |
|---|---|---|
| k1 | `-seed 771131 -scenario hung-disk -power -nodes 3 -duration 25s -rate 5 -story-rate 6 -audit 3 -ballast 0 -ops none -recover 40s -node-flags '--cores 1 --memory 512MiB'` | 0 |
| k2 | `-seed 771132 -scenario full-disk:2 -power -nodes 3 -duration 25s -rate 5 -story-rate 6 -ballast 0 -ops none -recover 40s -node-flags '--cores 1 --memory 512MiB'` | 0 |
| k3 | `-seed 771133 -scenario dead-disk -power -nodes 3 -duration 25s -rate 5 -story-rate 6 -ballast 0 -ops none -recover 40s -node-flags '--cores 1 --memory 512MiB'` | 0 |
| k4 | `-seed 771134 -scenario elections -power -nodes 3 -duration 90s -rate 6 -story-rate 6 -ballast 0 -ops none -recover 40s -node-flags '--cores 1 --memory 512MiB'` | 0 |
| k5 | `-seed 771135 -scenario no-catalog -nodes 9 -procs 1 -duration 25s -rate 4 -stories none -ballast 0 -ops none -recover 40s -node-flags '--cores 1 --memory 512MiB'` | 0 |
| k6 | `-seed 771136 -scenario recover-calls:100:1 -nodes 3 -rate 0 -stories none -ballast 0 -ops none -recover 40s -node-flags '--cores 1 --memory 512MiB'` | 0 |
| k7 | `-seed 771137 -scenario recover-catalog:3000 -nodes 3 -rate 0 -stories none -ballast 0 -ops none -recover 40s -node-flags '--cores 1 --memory 512MiB'` | 0 |
| k8 | `-seed 771138 -scenario recover-orphans:100 -nodes 6 -procs 1 -rate 0 -stories none -ballast 0 -ops none -recover 40s -node-flags '--cores 1 --memory 512MiB'` | 0 |
| k9 | `-seed 771139 -scenario roles -tokens -nodes 3 -rate 3 -stories none -ballast 0 -ops none -recover 40s -node-flags '--cores 1 --memory 512MiB'` | 0 |
| k10 | `-seed 771140 -scenario dead-and-reboot -strict -nodes 3 -duration 25s -ballast 0 -ops none -recover 40s -stories none -rate 4 -node-flags '--cores 1 --memory 512MiB'` | 1 |
| k11 | `-seed 771141 -scenario fenced-return -fence 3s -nodes 3 -duration 22s -ballast 0 -ops none -recover 40s -stories none -rate 4 -node-flags '--cores 1 --memory 512MiB'` | 0 |
| k12 | `-seed 771142 -scenario far-pair:860 -nodes 3 -duration 20s -ballast 0 -ops none -recover 40s -stories none -rate 4 -node-flags '--cores 1 --memory 512MiB'` | 1 |
| k13 | `-seed 771143 -scenario two-stale -nodes 3 -duration 5s -ballast 0 -ops none -recover 40s -stories none -rate 4 -recover 20s -node-flags '--cores 1 --memory 512MiB'` | 1 |
| k14 | `-seed 771144 -scenario two-torn -nodes 3 -duration 10s -ballast 0 -ops none -recover 40s -stories none -rate 4 -node-flags '--cores 1 --memory 512MiB'` | 0 |
| p1 | `-seed 771101 -duration 150s -nodes 5 -grow 1 -faults all -rate 6 -story-rate 12 -audit 6 -ballast 5 -plant -points -node-flags '--cores 1 --memory 512MiB'` | 0 |
| p2 | `-seed 771102 -duration 180s -nodes 4 -grow 2 -faults harsh -aim -rate 6 -story-rate 12 -audit 6 -ballast 5 -tenant acme -tokens -node-flags '--cores 1 --memory 512MiB'` | 1 |
| p3 | `-seed 771103 -duration 150s -nodes 3 -grow 3 -faults plain -rate 3 -story-rate 20 -stories mirror,triplets,relay,circle,hub -ballast 0 -node-flags '--cores 1 --memory 512MiB'` | 0 |
| p4 | `-seed 771102 -duration 180s -nodes 4 -grow 2 -faults harsh -aim -rate 6 -story-rate 12 -audit 6 -ballast 5 -python venv/bin/python -plant -node-flags '--cores 1 --memory 512MiB'` | 0 |
| p5 | `-seed 771105 -scenario far-cell:300:-200 -nodes 6 -duration 50s -rate 3 -story-rate 8 -audit 10 -ballast 0 -ops none -node-flags '--cores 1 --memory 512MiB'` | 1 |
| p6 | `-seed 771106 -duration 150s -nodes 3 -grow 2 -faults disk -short-window -rate 5 -story-rate 10 -audit 5 -ballast 5 -recover 60s -node-flags '--cores 1 --memory 512MiB'` | 1 |
| p7 | `-seed 771107 -duration 120s -nodes 4 -grow 1 -faults harsh -tenant acme -tokens -rate 6 -story-rate 15 -ballast 0 -recover 60s -node-flags '--cores 1 --memory 512MiB'` | 0 |
| p8 | `-seed 771108 -duration 240s -nodes 4 -grow 1 -power -faults all -aim -rate 5 -story-rate 10 -audit 5 -ballast 2 -points -recover 60s -node-flags '--cores 1 --memory 512MiB'` | 1 |
| p9 | `-seed 771109 -duration 300s -nodes 6 -grow 2 -procs 1 -faults harsh -rate 5 -story-rate 10 -audit 6 -ballast 2 -recover 60s -node-flags '--cores 1 --memory 512MiB'` | 1 |
| p10 | `-seed 771110 -duration 90s -nodes 3 -faults kill,pause,isolate -ops roll -bin bin/millrace-v2 -upgrade bin/millrace -upgrade-version 3 -rate 5 -story-rate 12 -ballast 0 -recover 60s -node-flags '--cores 1 --memory 512MiB'` | 0 |
| l0 | `-nodes 3 -duration 34s -rate 0.3 -stories none -ballast 0 -feed=false -recover 40s -node-flags '--cores 1 --memory 512MiB ' -faults none -ops none -seed 1  ` | none |
| l1 | `-nodes 3 -duration 132s -rate 0.3 -stories none -ballast 0 -feed=false -recover 40s -node-flags '--cores 1 --memory 512MiB ' -faults plain -grow 2 -seed 771111  ` | none |
| l2 | `-nodes 6 -duration 142s -rate 0.3 -stories none -ballast 0 -feed=false -recover 40s -node-flags '--cores 1 --memory 512MiB ' -faults kill2,pause2,halves,links,isolate,deaf,kill,wipe -ops drain,roll -seed 771112  ` | none |
| l3 | `-nodes 3 -duration 99s -rate 0.3 -stories none -ballast 0 -feed=false -recover 40s -node-flags '--cores 1 --memory 512MiB ' -faults kill,pause -ops roll -bin bin/millrace-v2 -upgrade bin/millrace -upgrade-version 3 -seed 771113  ` | none |
| l4 | `-nodes 3 -duration 122s -rate 0.3 -stories none -ballast 0 -feed=false -recover 40s -node-flags '--cores 1 --memory 512MiB ' -power -faults reboot,reboot2,rebootall,wipe,stale,badlog -ops none -seed 771114  ` | none |
| l5 | `-nodes 3 -duration 52s -rate 0.3 -stories none -ballast 0 -feed=false -recover 40s -node-flags '--cores 1 --memory 512MiB ' -scenario flood-faults:600 -procs 1 -ops none -seed 771115  ` | none |
| l6 | `-nodes 3 -duration 112s -rate 0.3 -stories none -ballast 0 -feed=false -recover 40s -node-flags '--cores 1 --memory 512MiB ' -faults none -grow 3 -ops grow,drain,grow,index,grow,drain -seed 771116  ` | none |
| l7 | `-nodes 3 -duration 82s -rate 0.3 -stories none -ballast 0 -feed=false -recover 40s -node-flags '--cores 1 --memory 512MiB ' -faults kill,pause,slow -ops none -seed 771117  ` | none |
| l8 | `-nodes 6 -duration 122s -rate 0.3 -stories none -ballast 0 -feed=false -recover 40s -node-flags '--cores 1 --memory 512MiB ' -faults kill2,pause2,halves,kill -ops none -seed 771118  ` | none |
| l9 | `-nodes 4 -duration 262s -rate 0.3 -stories none -ballast 0 -feed=false -recover 40s -node-flags '--cores 1 --memory 512MiB ' -grow 2 -aim -faults kill,killall,crashloop,stutter,flap,bridge,resets,mute,wipe,stale,badlog,views -seed 771119  ` | none |
| l10 | `-nodes 5 -duration 262s -rate 0.3 -stories none -ballast 0 -feed=false -recover 40s -node-flags '--cores 1 --memory 512MiB --replace-after 10s' -grow 1 -faults kill,kill2,pause,isolate,far,planned,slow,deaf,wipe -seed 771120  ` | none |
