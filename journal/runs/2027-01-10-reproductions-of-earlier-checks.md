# The reproductions of earlier checks, before the release of cluster version 4

Date: 2027-01-10

They had not run since [the first landing](2027-01-10-first-landing-of-version-4.md). We traced none of their failures to a new loss, double or wrong answer. They showed one regression: [parsing had become quadratic](../bugs/2027-01-10-job-priority-parsed-for-each-job.md). That is mended.

Two or three cases shared each set of four cores, and other tests ran beside them. The load average on 32 cores was 50 to 95 in the first run and up to 200 in the second, so no time below is a measurement of the product.

| Bugs | Build | Listed | Held | Stand | No verdict | No script | Skipped |
|---|---|---|---|---|---|---|---|
| found at `a46fcb10` | f6ac5073 | 26 | 20 | 0 | 0 | 6 | 0 |
| found at `41c8fb7b` | f6ac5073 | 189 | 166 | 5 | 5 | 13 | 0 |
| found at `5c48dae` and `55b86ba7` | f6ac5073 | 167 | 137 | 5 | 4 | 20 | 1 |
| the 19 most urgent of the first list | fc7ada2d | 19 | 12 | 0 | 1 | 6 | 0 |
| the second list's losses, doubles and wrong answers | fc7ada2d | 118 | 103 | 1 | 6 | 8 | 0 |
| those of the third list | fc7ada2d | 85 | 71 | 2 | 4 | 8 | 0 |

large-writes was skipped, because it needs 14 GB of disk. The bugs without a script were not tried, nor were the probes of `d6824da`.

## Known issues

reboot-beside-dead (in two lists), lost-disk-beside-reboot, fence-blocks-majority, slow-pair-late and unfit-signals-accepted stand, as at `a46fcb10`. In a repeat of the last, the two signals took 8.6 and 7.4 s, and 8.5 and 7.4 s on `a46fcb10`.

## Cases that assume old behaviour or old names

A changed copy of each holds on fc7ada2d. The first six copies also ran on b0a95436, of cluster version 2, where each shows its bug. The last five were not seen to fail.

| Bug | Why the original does not hold | What the copy changes |
|---|---|---|
| late-wait-shares-old-signal | A wait behind a held step now opens at the resumption, and is owed no earlier signal. | It requires that neither wait takes the signal. That is weaker, since no wait is late in it. `TestALaterWaitDoesNotShareTheSignalThatALateOneCollects` has the original schedule. |
| old-version-loses-its-key | The deployment is refused. | It repeats that with `acceptRepeats`. |
| renamed-message-comes-twice | The same. | The same, and it allows the migration's refusal. The five records must still be taken once. |
| changed-catch-takes-twice | It holds back replies before any record is sent. | It holds them back from the first record on, and requires that none was committed before the kill. |
| queued-input-shows-tenant-mark | A suspension queues nothing. | It reads the names of all events of signals and messages. |
| stream-stalls-after-suspension | A new stream no longer gets 256 jobs. | It fills whatever window the stream has, and completes the later jobs as they come. |
| evicted-writes, signal-twice-after-split, barrier-second-message, one-timer-a-batch | These Go tests do not compile. | Only names and accessors. |
| empty-first-page, in the second run | Its count of all matches got the documented 413 from a slow node. | That count sends `allowPartial`, and must find one. The judged request is unchanged. |

## Cases that depend on time

| Bug | In the list's run | In repeats outside it | Verdict |
|---|---|---|---|
| outbox-window-stalls | One answer of 504. | None in three runs, nor in three of `a46fcb10`, nor in the control. | The load. |
| model-parsing-unmetered, one of six cases | The signal took 5.5 s. The bystander's timers were 0.2 s late. | The signal got 504 after 7 s in two runs of each build, which the script counts as held. | The known issue models-outgrow-cache. Its slow deployments led to the regression above. |
| slow-failover | 0.45 s after a kill and 0.56 s after a pause. The first may be half of the second. | It stood in four runs of four, with 0.32 to 0.42 s, and in one of four on `a46fcb10`, with 0.17 to 0.38 s. At a load over 100 it stood in four of five on each. | Probably the load, but **it needs a run on a quiet machine**. See below. |
| loop-loses-messages, with the loop's own worker, in the second run | 3,267 of 3,501 messages with 1 s to live expired. | 1,386 expired, and then none. None did on `a46fcb10`. | Probably the load. The script assumes turns of under 1 s, and a longer one lets the line expire, as the guarantees say. See below. |
| late-cycles-unseen, with a cycle of 1 ms, in the second run | It was 14.4 s late, and the metrics counted that. | 6.0 to 12.0 s in four runs, and 6.6 to 12.5 s in three of `a46fcb10`. | The load. It held in the first run. |
| keyless-starts-lost, verify-misses-lost-record and instruction-beats-message, in the second run | No verdict: a 504, too few records in a file, and too slow a preparation. | They held at the first, second and third repeat. | The load. They held in the first run. |
| two-waits-stall-resumption, in the second run | No verdict, because it must publish 60 messages in 3 s. | No verdict in four runs. It held in one run of `a46fcb10`. | It held in the first run, and is **unchecked on fc7ada2d**. |

**slow-failover** takes the slowest start of the nine seconds after each fault, and seconds without a fault had starts as slow. So we also timed 24 starts straight after each of seven kills and seven pauses,
on idle clusters of both builds that shared four cores. The slowest took a median of 136 ms after a kill and 418 ms after a pause, against 213 and 523 ms on `a46fcb10`. In the simulation, a kill of one of three nodes costs 30 to 45 ms.
So a closed connection still starts the election. That does not show what a kill costs under the script's load.

**The loop's** two large expiries did not record their turns. A copy that does ran twice on each build. On fc7ada2d, 19 and 0 messages expired, with longest turns of 1.7 and 1.8 s. On `a46fcb10`, 2 and 4 did, with 1.8 and 1.5 s.
