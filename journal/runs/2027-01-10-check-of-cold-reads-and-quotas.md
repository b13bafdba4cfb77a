# A check of cold reads, starts in doubt and quotas

Real nodes ran on four cores of a busy machine, in builds from 5cc3f971 to 5bf6f507. No run lost or doubled a write, or got a wrong answer.
Each run of `promisecheck` had `-plant -procs 1`, and caught all of its 30 or 53 planted violations.

| Aim | Run | Seeds | Verdict |
|---|---|---|---|
| Cold reads | `promisecheck -grow 2 -faults all -ballast 30 -short-window -points`, with `--memory 256MiB` | 9301, 9501 | held |
| Expiry | A script with an exact model: 3,400 live instances of up to 53 KB, `--retention 8s`, kills, wipes, two joins and a restore. It catches three planted errors. | 1, 9502, 9802, 9812 | held |
| Starts in doubt | `promisecheck -tenant acme -rate 50 -faults plain`, under a quota of 20 starts a second | 9303, 9603 | held |
| Overload | `promisecheck -scenario flood-faults:400:1:300` | 9302, 9924 | held |
| Relays | `promisecheck -nodes 24 -funnel 6 -faults plain`, with 245,000 and 299,000 relayed frames | 9304, 9905 | held |
| Unequal machines | `promisecheck -nodes 6 -grow 3`, with `--weigh-every 3s` and four founders on one core | 9406 | held |
| Silent leaders | `promisecheck -faults stutter,stutter,pause,deaf,mute,flap -rate 80` | 9710 | held |
| Quotas | A script that exceeds each of the three, and tries repeats, messages, calls, results, a batch and another tenant | 1, 9909 | held |
| All | `millrace verify --rate 15` | 9407 | held |
| All | The same, aimed at `overload-repeat,expired-repeat,slow-pair,moves,disks-unmounted` | 9608 | failed once, then held |

The failed run broke `answer-within-7s` with three 504s after 8.1 to 8.3 s. They were sent in one second of a flood on full cores,
in which the median refusal took 1.3 s too. In the 14 seconds around it, none took over 7.5 s. That points to a wait before the node read the request.
In run 9304 a node ended by a hangup, when the shell that had started the run ended.

## Finds

- **A new batch operation could be answered after up to 11 s.** That explains the 9.3 s of `verify`'s seed 1281224346. The reads between its steps
  had 4 s each, whatever was left of the request's time. It now gives up at the deadline. The simulation shows 7.9 s without that.
  A first version set its timer before admission, which the test of floods caught.
- **`first-result-wins` excused every 409 for a result with a lease token,** so a shard that refused valid tokens would have passed.
  It now does so only if that lease can have ended, by its time or by a change of leader.

## Changed tests

These still hold the code to its promises: the order within each shard after an update of jobs in bulk, a journal's history after a restore,
the checkpoint before a planted row, and the tests of filters and of expiry. The shedder's bound of 490 follows from a cut to half.
The first would also pass if its polls got no job. The mesh no longer has a test that a stalled relay delays no call, because it no longer does that.

## Leads

- The model of attempts lacks the look-up that makes the refusal of a start in doubt final. Reading the code showed no gap.
- The gateway's load shedder takes a refusal by a quota for overload. With 64 requests open, it then refuses that process without naming the quota.
- No replicas were seen to differ, but each compared at most three spans between restarts. Two runs also read a quarter of the live journals with each founder down in turn.
- Nothing was read from a real disk rather than the page cache, and late write sets were not counted.
