# A check of the fixes to copies, full disks, memory and descriptors

An independent check of cbe6086c, b25032fe, 77d7e1fe, a1168d9b, 8afdafb5, ee519452, d3c12a6b, 5355a8da, 324c5812, 2bc83ab9 and 4e1c56d2.
It ran real nodes with budgets of 512 MiB on a very busy machine, so it judges answers and not times. Each case ran once unless it says otherwise.

## Found

No acknowledged write was lost, and no fix was seen to cause a bug. Two fixes were incomplete.

1. **A node that returned to a crowded disk while another was down never caught up** (two runs of two; it did with both others up).
   It was needed for the quorum and fast-forwarded, and a log-only replica never dropped its stale store.
   [Mended](../bugs/2027-01-10-returning-node-has-no-room.md): it was then ready 45 s after the other node's return, at its next attempt.
2. **Under a hard limit of 1,024 open files, the stores of a node of eight cores failed once many clients had connected.** The logs had 21,064 such errors.
   Nothing counted what each open store holds. [Mended](../bugs/2027-01-10-connections-use-up-files.md): there were none, at a peak of 996 descriptors.
3. **Open: each segment of the log holds a descriptor, and nothing counts those.** Under the same limit, with one node away and eight clients, the kept
   log used up the others' descriptors after about 5 GB of starts. Stores failed and were reopened, while small starts were still accepted. The case had no control.

## Held

| Case | Result |
|---|---|
| A peer is killed just after two stale stores were dropped | Starts went on, all three copies were installed, and 1,388 instances kept their values. |
| Half of 6,000 instances are erased on disks that are 84% full, with six kills, two backups, growth to six nodes and a restore | The space came back. No kept instance was wrong, before or after the restore, and no erased one returned before it. |
| A new node is slow for 60 s, paused for 20 s and dead for 30 s in mid-move | At worst 27% of the starts of 10 s were refused. Its copy was made once, and the cluster settled. |
| The stores' disks of two nodes freeze under large writes, and the third node is killed | Starts went on within 3 s, and all 1,353 were there. The new leader's memory peaked at 575 MB. |
| Ten instances of 600 branches, with signal, timer, job and child waits in the core, the pages or both, are suspended, resumed and signalled, with a restart before and after each step | No wait was missed, and none fired early. The same held for instances that 7db3989f had started. |
| Plain, sorted and offset searches of variables of 150 KB, by up to twelve clients | The statuses and the lengths of the pages were those of 7db3989f. |
| Uploads of 10 MiB, of 100 files, and 32 at once, under a limit of 1,024 | All were stored. |

## The tests that were changed

- `testdata/coordinator` demanded that a copy be abandoned after an hour, which was the bug. The hour is still tested for a move in which nobody copies.
- `TestACopyThatRepeatsIsCounted` allows 25 s for 20, because of the back-off, and now also forbids an early repeat. It is as strict.
- The known issue's test of a suspension moved from message waits to jobs with the same bounds, and the old case became an ordinary test. That is right.
- The others only gained cases or follow a new name or signature.
- The new tests of the observer's pace, the follower's wait and the long copy each fail with their rule taken out.

## Leads

- One search by value of 900 MB of variables got 503 soon after a restart. That did not repeat, and its reason was not recorded.
- A replica drops its stale store only if that alone makes room. One whose shard has grown may need its neighbours to drop theirs too.
- The back-off after a refused copy grows to an hour, and the return of the third replica does not end it.
- A node that returns with less than its reserve, and catches up from the log, fills its disk to the last byte. The manual says that a follower's disk can fill.
- 33fa5a29 was not tried, and neither were uploads on a crowded disk.
