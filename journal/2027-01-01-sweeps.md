# Sweeps of the simulation

Date: 2027-01-01
Status: current

## The problem

The default seeds pass, so a defect that shows in one run of several thousand is found only by trying new ones. The goal was 10,000 runs without a violation, and 100,000 for a release.
**Neither has been reached on the latest build.** Ten cores make about 500 random runs a minute, so 100,000 take over three hours. A profile showed no single cost that is worth removing.

## The sweeps

Each row is one call of `scripts/sweep-simulation.sh KIND FIRST_SEED MINUTES` on ten cores. A seed replays only on its own commit.

| commit | kind | first seed | runs | failed |
|---|---|---|---|---|
| `1c875db` | scripts | 5000000 | 16,532 | 5 |
| `792457f` | random | 6000000 | 5,910 | 2 |
| `8b1e6b0` | scripts | 7000000 | 18,388 | 1 |
| `190ae9b` | random | 8000000 | 9,210 | 2 |
| `4c67496` | random, stopped early | 9000000 | 2,660 | 1 |
| `e45abc2` | random, stopped early | 10000000 | 3,230 | 1 |
| **`4e65293`** | random, 22 minutes | 11000000 | **11,590** | **1** |
| **`e79a5cf`** | scripts, 3 minutes | 11000000 | **4,272** | **1** |

Before these, 10,260 random runs had passed on a build that was never merged as it was, and that lacked the extension of messages.

The sweep at `4e65293` had 4,240 runs of `TestSeeds`, 1,260 with moves, 840 with fences, 840 with start events, 420 each with repairs, relays and slow links, and 210 with slow relays.
It also had 1,890 runs of families, 630 of random models, 210 of decisions and 210 of backups.

From `4c67496` to `4e65293`, `expired-reaches-nobody` allowed a message that another instance had extended. A [review](2027-01-01-review-of-changed-tests.md) then took that back, so those three sweeps could not see that case.
The 420 runs with relays at `4e65293` were repeated under the strict rule, and passed. The others were not repeated.

## The failures

| test and seed | cause | outcome |
|---|---|---|
| `TestAReplicaWithARowThatNobodyReadsIsOutvoted`, 5001601 | Replaying a job's earlier failure ended its later lease. | Mended. |
| `TestALeaderThatFlapsFastStillAnswers`, 5001000 | A repeat renewed a message whose offer had been taken. | Mended. |
| `TestAHandOverIsNotUndone`, 5001600 and 1005002201; the test of the first remedy, 1007002300 | An idle disk was never measured again. The second seed was not traced. | Mended. |
| `TestSeedsWithMoves`, 6000200 | Two followers split the vote four times in a row. | Mended. |
| `TestSeedsWithFences`, 1010000202 | A skipped term outdated the disk that was then put back. | Mended. |
| `TestFollowersTakeRowsAgainAfterBeingCutOff`, 1005000000 | Its first measurement took in the logging of models. | The test was wrong. |
| `TestRandomModelsWithMoves`, 1006000904 | The cluster was taken to be at rest before any cache had the last drain, and a shard that had ended was listed as empty. | The test was wrong. |
| `TestSeeds`, 1009000359 | A stranded replica waited and said why, but the simulated operator did not put the disk back. | The test was wrong. |
| `TestSeedsWithRelays`, 1008000007 and 1008001406; `TestTimersAreOnTimeThroughAFailover`, 1011000300 | One instance extended a message, and another took it after its time to live. The last two were not traced, but pass under the rule that allows this. | [Mended](2027-01-01-message-extensions.md#every-way-back-and-one-instance). All three seeds failed before that change, and pass with it. |
| `TestSeedsWithFences`, 11002015 | A shard with two bad disks waited for good, and said why. | The test was wrong. |

In the last case, the log shows that the wiped node had recovered that shard and led it. The simulated operator then put its former disk back, while the other bad replica was down.
That disk was by then an older copy, so the wait was right and the script wrong. `spoilTwoDisks` [has since been changed](bugs/2027-01-02-two-bad-disks-forget.md).
