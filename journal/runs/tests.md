# Long runs under faults, and what they found

## Long runs

Each of these runs was made once. The two columns of times cover only the periods in which, by the log of faults, the shard had a live quorum.
The *reference bursts* are the timer storm and the wide signal of our [reference workload](../../docs/benchmarks.md#the-workload).

| Run | Commit and seed | Instances | Faults that had an effect | Lost replies | Latest timer | Longest wait for an answer | Verdict |
|---|---|---|---|---|---|---|---|
| `verify`, 5 nodes, an hour, without moves | `b4fa3bf`, 1 | 346,352 | 520 | 37,617 | 2,176 ms | 2,397 ms | **broke P5** |
| the same, after the fix | `4c54cd7`, 1 | 388,005 | 921 | 39,300 | 2,095 ms | 3,947 ms | held |
| `verify`, 5 nodes, an hour | `4c54cd7`, 1 | 403,564 | 955 | 40,159 | 1,619 ms | 3,834 ms | held |
| 5 separate machines, 9 min | `b4fa3bf`, 101 | 130,091 | 44 | 17,503 | 2,020 ms | 2,543 ms | held |
| `verify`, 12 min | `6490aec`, 907341 | 193,538 | 203 | 24,092 | 2,198 ms | 2,403 ms | held |
| `verify`, 6 min | `05cbf6a`, 907343 | 99,566 | 102 | 13,585 | 1,579 ms | 2,021 ms | held |
| `verify`, 28 min | `4ed1137`, 7 | 187,945 | 472 | 19,130 | 1,505 ms | 2,832 ms | held |
| simulation, 5,000 seeds | `4ed1137` | | | | 2,390 ms | 4,816 ms | held |
| `verify`, 3 min | `ac6272e`, 4101 | 16,847 | 44 | 1,746 | 1,859 ms | 2,741 ms | held |
| `verify`, 5 nodes, an hour | `6c9580b`, 1639923477 | | | | | | **a shard stayed down,** so no verdict |
| `verify`, 5 nodes, an hour, begun before that one had ended | `510def9`, 2450514171 | 416,809 | 975 | 39,147 | 2,376 ms | 3,265 ms | held |
| 5 separate machines, 9.5 min | `510def9`, 102 | 140,461 | 108 | 19,905 | 1,805 ms | 3,077 ms | held |
| simulation, 5,000 seeds with write sets and 5,000 without | `5159158` | | | | 3,671 ms | 4,617 ms | held |
| simulation, 3,332 runs with moves | `5159158` | | | | 1,871 ms | 3,115 ms | held |
| simulation, 1,250 runs with relays | `5159158` | | | | 1,484 ms | 3,886 ms | held; one had failed before that commit |
| 12 separate machines, 100 s, twice the reference bursts | `510def9`, 103 | 14,404 | 17 | 1,333 | **7,661 ms** | 3,127 ms | **broke P5** |
| the same, 45 s, the reference bursts | `510def9`, 104 | 6,877 | 8 | 712 | **6,296 ms** | 4,871 ms | **broke P5** |
| 24 separate machines with relays, 4 min | `c9fc114`, 105 | 49,347 | 48 | 5,626 | 1,228 ms | 4,965 ms | held |
| `verify`, 5 nodes, an hour | `a2e8a4e`, 1639923477 | 479,136 | 959 | 42,714 | 1,790 ms | 3,603 ms | **three starts got a needless 504,** which `a541a7f` mends |
| 5 separate machines, 8.5 min | `a2e8a4e`, 201 | | 88 | | 2,305 ms | 2,850 ms | **the same 504, and P5** by a recorder whose clock was 22 to 60 ms off |
| the same, after the fix and with that clock set | `eb6de02`, 201 | 82,830 | 88 | 10,541 | 2,300 ms | 3,193 ms | held |
| aimed `verify`, 5 nodes | `eb6de02`, 1 | 52,027 | 70 | 4,746 | 1,021 ms | 3,010 ms | held |
| aimed `verify`, 3 nodes | `eb6de02`, 1 | 47,588 | 68 | 4,314 | 1,145 ms | 3,182 ms | held |
| simulation, 10,000 runs | `3c868ee` | | | | | | held; eight had failed at `a2e8a4e` |
| aimed `verify`, 3 nodes | `84f043d`, 1 | 29,428 | 56 | 3,780 | 1,102 ms | 3,041 ms | held |
| aimed `verify`, 5 nodes | `84f043d`, 13 | 27,339 | 46 | 1,967 | 1,066 ms | 3,185 ms | held |
| aimed `verify`, 3 nodes | `45c3840`, 2 | 28,165 | 50 | 2,375 | 1,093 ms | 2,417 ms | **broke P5:** a held-up deployment shifted a start cycle |
| the same, after the fix | `3414d3b`, 2 | 31,022 | 48 | 2,432 | 1,021 ms | 2,226 ms | held |
| aimed `verify`, 5 nodes | `3414d3b`, 3 | 31,253 | 49 | 2,722 | 894 ms | 2,017 ms | held |
| 12 separate machines, twice the reference bursts | `c687b73`, 103 | 6,018 | 11 | 988 | 1,053 ms | 4,274 ms | held |
| the same | `c687b73`, 104 | 10,648 | 10 | 765 | 276 ms | 3,980 ms | held |
| `verify`, 5 nodes, an hour | `f77f5f5`, 1639923477 | 421,698 | 952 | 40,643 | 3,520 ms | 9,092 ms | **broke the bounds on time** in Outcomes, P3 and P5; see below |
| `verify --own-only` beside [the peak night](performance.md#the-peak-night), 400 nodes | `47e4311`, 2057761319 | 27,033 | 5 | 1,631 | 628 ms | 3,530 ms | held |
| the same | `ed34e23`, 3580046870 | 27,034 | 6 | 1,897 | 27 ms | 2,419 ms | held |
| `verify`, 5 nodes, an hour, data in memory | `2b35ef2`, 1639923477 | 439,955 | 971 | 42,634 | 1,948 ms | 2,625 ms | **broke P5:** one timer was due 4.5 ms early, which `5fe2aa6` mends |
| the same, after the fix | `96ed7b5`, 1639923477 | 433,495 | 953 | 41,919 | 1,880 ms | 2,347 ms | held |
| simulation, 11,590 random runs | `4e65293`, from 11000000 | | | | | | **one failed:** a shard with two bad disks waited for good; see [the sweeps](../2027-01-01-sweeps.md) |
| simulation, 4,272 runs of scripts | `e79a5cf`, from 11000000 | | | | | | **one broke P2:** an extended message reached another instance, which is [mended](../2027-01-01-message-extensions.md#every-way-back-and-one-instance) |
| aimed `verify`, 3 nodes, with the stricter rules | `39876fa0`, 70105 | 43,495 | 93 | 4,943 | 3,402 ms | 3,070 ms | held, but for three cases of `unacknowledged-wait` |
| `verify`, 5 nodes, 7 min | `0cb26ce4`, 70106 | 48,008 | 108 | 5,320 | 1,527 ms | 3,576 ms | held |
| floods of `verify`, 3 nodes | `0cb26ce4`, 70107 | 14,523 | 12 | 1,798 | 161 ms | 1,415 ms | held |
| simulation, 8,770 random runs | `1271b5a`, from 7100000 | | | | | | **two failed:** [a leader's term was not durable](../bugs/2027-01-02-leader-without-durable-term.md), and a test was wrong; both are mended |
| `verify`, 5 nodes, an hour, data in memory | `f3e1d67`, 81001 | 427,984 | 949 | 46,659 | 2,522 ms | 4,552 ms | held |
| simulation, 24,864 runs of scripts | `f3e1d67`, from 8100000 | | | | | | **four failed:** three had a needless 504, which is [mended](../bugs/2027-01-02-lost-envelope-waits.md), and one a split vote; see below |
| simulation, 11,920 random runs | `84fd7f0`, from 8200000 | | | | | | held |
| simulation, 9,636 runs of scripts | `84fd7f0`, from 8300000 | | | | | | **one failed:** no lasting leader beside a crawling disk; see below |
| aimed `verify`, 5 nodes, data in memory | `84fd7f0`, 81003 | 52,905 | 99 | 6,911 | 3,283 ms | 3,068 ms | held |
| aimed `verify`, 3 nodes, data in memory | `84fd7f0`, 81004 | 44,136 | 96 | 5,625 | 3,397 ms | 2,972 ms | held |
| floods of `verify`, 3 nodes, data in memory | `84fd7f0`, 81005 | 14,823 | 12 | 1,837 | 136 ms | 1,398 ms | held |
| `verify`, 5 nodes, an hour, data in memory | `84fd7f0`, 81002 | 434,337 | 978 | 45,102 | 3,723 ms | 2,945 ms | **seven writes were answered after 8.1 s** by nodes that had just started, which is [mended](../bugs/2027-01-02-opening-not-counted.md) |
| the same, after the fix | `2fa2bd1`, 81002 | 416,015 | 973 | 43,873 | 3,475 ms | 3,003 ms | held |
| simulation, 12,400 random runs | `e2fa674`, from 8400000 | | | | | | **one broke P5:** a timer was 5.4 s late [among slow relays](../bugs/2027-01-02-slow-relays-delay-election.md), which is not mended |
| simulation, 6,412 runs of scripts | `e2fa674`, from 8500000 | | | | | | held |
| floods of `verify`, 3 nodes, data in memory | `e2fa674`, 82004 | 23,717 | 22 | 3,199 | 158 ms | 1,578 ms | held |
| aimed `verify`, 5 nodes, data in memory | `e2fa674`, 82002 | 59,297 | 114 | 7,105 | 3,309 ms | 2,033 ms | **children were cancelled while their calls were open,** by [a fix that is undone](../bugs/2027-01-02-orphan-cannot-be-cancelled.md) |
| aimed `verify`, 3 nodes, data in memory | `e2fa674`, 82003 | 53,919 | 119 | 6,964 | 3,349 ms | 2,017 ms | **the same** |
| aimed `verify`, 5 nodes, after that undoing | `10690ea`, 82002 | 60,179 | 114 | 7,075 | 3,204 ms | 2,016 ms | held |
| aimed `verify`, 3 nodes, after that undoing | `10690ea`, 82003 | 56,771 | 115 | 6,965 | 3,314 ms | 2,021 ms | held |
| `verify`, 5 nodes, an hour, data in memory | `e2fa674`, 82001 | 408,563 | 966 | 46,101 | 1,549 ms | 4,114 ms | held |
| aimed `verify`, 5 nodes, data in memory | `8c40d22`, 83002 | 58,850 | 112 | 7,152 | 2,050 ms | 3,076 ms | held |
| aimed `verify`, 3 nodes, data in memory | `8c40d22`, 83003 | 57,836 | 110 | 6,845 | 3,248 ms | 3,085 ms | held |
| floods of `verify`, 3 nodes, data in memory | `8c40d22`, 83004 | 25,402 | 21 | 2,973 | 170 ms | 1,451 ms | held |
| `verify`, 5 nodes, an hour, data in memory | `8c40d22`, 83001 | 410,533 | 968 | 46,410 | 2,037 ms | 4,553 ms | held, but for three late timers of `slow-pair-late` |
| simulation, 17,040 random runs | `8c40d22`, from 8600000 and 8700000 | | | | | | **one failed:** a shard [waited although a disk was put back](../bugs/2027-01-02-true-disk-outdated-by-vote.md), which is not mended |
| simulation, 29,656 runs of scripts | `8c40d22`, from 8800000 | | | | | | **three failed,** each by a fault of its script; see below |

Two scripts demand more than the contract does, and have failed at rare seeds of the sweeps. Neither test was changed, and neither failure is mended.
`TestFollowersThatCampaignAtOnceDoNotSplitTheVote` needed a second election at seed 1008101001 of `f3e1d67`, and at seed 1008801500 of `8c40d22`. In `TestAPeerThatHearsNobodyDoesNotEndTheWaitForASlowVote`, at seed 1008300600, one replica heard nobody and another took up to 1 s for an fsync.
Three leaders were elected within the minute, but none lasted. Such a shard has no live majority.

Two more scripts failed to set up their case at one seed each of `8c40d22`, and are unchanged too. In `TestADeploymentOfStartEventsWaitsForAShardThatIsCutOff`, at seed 1008800601, none of 30 random keys fell on the shards that were cut off.
In `TestAShardWhoseReplicasAllDifferStopsUntilAnOperatorRemovesOne`, at seed 1008800900, digests from before the damage were still on their way. They formed a quorum, so the shard mended itself instead of stopping. `make test` uses none of these seeds.

The reproductions of the bugs that were found in `5c48dae` ran again on `8c40d22`, while other checks kept the machine busy. Of 141 bugs, 117 held, four stood as known issues, and 18 have no script. Two more failed narrowly:
`outbox-window-stalls` had one 504, and in `model-parsing-unmetered` a signal took 5.0 s. On a quiet machine both held in three runs of three, with the same figures as `0bc56e4`.

In the hour at `f77f5f5`, nothing was lost and no answer was wrong, but requests waited for 8 to 9 s although their shards had a live majority. [The cases that it lists](results/verify-hour-second.txt) fall in two short periods.
In one, a wiped node was deleting replicas and fetching snapshots on the disk that all eight nodes shared, and other programs used that machine during the hour. Freezing the disk reproduced both, and showed that a node waited for it to write its log. [That is mended](../2027-01-01-stalled-disks.md), but nothing measured the disk during that hour.
[The hour was repeated](../2027-01-01-stalled-disks.md#the-hour-again) twice with the nodes' data in memory, and kept those bounds both times. It has not been repeated on a disk.

Each run says nothing about [what changed](../../CHANGELOG.md) after its commit. Since `4c54cd7`, about four faults in ten only stalled or rebuilt a view.
The first breach of P5 was one timestamp that was 1.03 ms ahead. Earlier runs, and three passes over the 5,000 seeds, found others of the bugs below.

**The hour at `6c9580b` showed a gap in P8, which has since been fixed.** In its 58th minute a node came back with a damaged file, did not read it, and reported that it was ready. Another node of one of its shards was wiped
21 s later. The first node then became the leader, read the damaged block and discarded its store. With two of three disks bad, the shard waited for `millrace recover`, and the run could not read
its results. Nodes now [scrub their files](../2027-01-01-scrubbing-and-comparing.md), and a replica with a damaged store keeps its log and its vote.

### On separate machines

Each machine ran one node, and one more machine ran the clients. The run at `b4fa3bf` had 8 losses of power, of which 3 hit all machines at once and the last came while
the load was ending. It also had a machine destroyed and replaced, 5 full, partial or one-way partitions, 2 periods of packet loss, 2 slow disks,
3 clock steps and 3 pauses. As a control, `eadd339` ran with fsync faked by `strace`, and a loss of power then broke 19 rules.

The later runs on separate machines allowed clocks to differ by 10 ms. [results](results/README.md) has their verdicts and fault logs.

- **On 5 machines,** there were 7 losses of power, a machine destroyed and replaced, 5 full, partial or one-way partitions, 2 periods of packet loss, 2 slow disks, 3 clock steps and a pause.
  Three of the losses hit all machines: the nodes were frozen together, and then each machine lost what it had not synced. The last restart came a second after the load had ended.
- **On 12 machines,** a timer storm, a wide signal and a loss of power came in the same second, beside 3,000 shipments a second. Timers on the slowest machines were over 5 s late at `510def9`. At `c687b73` they were not.
  [performance.md](performance.md#storms-and-fan-outs) has the figures.
- **On 24 machines,** a load of 5,000 shipments a second made the nodes relay 1.4 million frames. There were 2 losses of power, 2 kills, 4 pauses and a node that was cut off from half of the others. No shard lost its quorum.
  For this run `verify` was built to read the results back with 768 callers instead of 64, because it also looks at every shipment.

### Independent checks

`verify` uses only HTTP. At `05cbf6a`, someone who had not read the engine also recorded both gRPC protocols through kills, pauses, backups under
load and rolling restarts. All 45,761 acknowledged writes appeared once, and none of the 210 refused ones took effect. Those
programs are not in this repository.

Two more checks were made without reading the engine, each with its own client and checker. At `6c9580b`, the first found that two statements of [guarantees.md](../../docs/guarantees.md) were untrue, and both are among the bugs below. At `510def9`, the second
repeated those runs and added overload, drains and stalled views. It saw 128 faults and 250,945 instances, and no promise was broken. One sentence about reused signal ids was still too strong, and has been changed.

A further check of that kind, at `c687b73`, aimed at overload, message loops, wide calls, batch operations and erasure. It recorded 80,657 writes on three nodes, through ten kills, pauses, wipes and rollbacks.
It found no lost data and no wrong answer. It did find that **signals miss their 5 s beside a flood of costly starts,** and that a restarted node takes 39 to 71 s to become ready under a flood.
Both have been [worked on](../2027-01-01-flows-measured.md) since.
It did not examine partitions, losses of power, clocks, splits or gRPC.

Seven later checks are in [promises.md](promises.md). The one before them ran at `8f3be0f`, on 3 to 30 nodes. It recorded 389,527 writes through 410 faults of nodes and 30 of links, and found none lost, doubled or wrong. On an earlier commit it had found two ways to lose
an acknowledged message, which are mended. It still finds needless 504s behind a very slow link, and 1,671 short-lived messages to loops expired in ways that it put down to the [listed edges](../../docs/guarantees.md).
It did not examine clocks, unsynced writes, full or slow disks, gRPC, backups or upgrades.

We also tried over 10,000 simulation seeds beyond the default ones. The last three to fail, all in `TestSeedsWithMoves`, showed two
[faults of the tests](../verify.md#three-seeds-with-moves) (seeds 11738 and 65002) and one of the engine (seed 29443).

### Aimed faults

By `d6824da`, random faults had stopped finding anything, but schedules that were made by hand still found lost writes and wrong answers. `verify --schedule aimed` now plays such schedules, and broke
12 of its rules on that commit. After the fixes, at `a2e8a4e`, those rules held on five nodes with seed 1, but the fixes themselves had broken two others. Commits `eb6de02` and `a541a7f` address those two.
[The journal](../2027-01-01-aimed-verify.md) has the counts. The aimed schedule runs in `make soak`, and not in `make test`.

All three schedules still held on `5c48dae`, in which an independent check found [fifteen faults](promises.md#the-first-check-at-5c48dae). With fewer excuses and more episodes, `verify` now [sees eight of them](../2027-01-02-stricter-verify.md#what-it-sees-at-5c48dae).

### Known failures

Each of the README's [known issues](../../README.md#known-issues) has a test that states the promised behaviour inside `knownissue.Expect`. Such a test is skipped while the bug shows, and fails once
it no longer does, so that it is then made an ordinary test. `git grep knownissue.Expect` lists them, and `go test -v` prints each expected failure.

The rules of `verify` and the simulation excuse [three of those issues](../../internal/tools/verify/README.md#slow-links-and-known-issues) by name, and a report says when they have. `TestSeedsWithFences` allows for a fourth, `fence-blocks-majority`.
No fault reboots two replicas on older copies, which is `two-older-copies`. [The journal](../2027-01-02-stricter-verify.md) lists the other excuses, and the clause of the contract that grants each.

One failure has no known cause. An aimed run of `verify` (seed 13, on an overloaded machine) [found a node not ready](../2027-01-01-review-of-changed-tests.md#failures-that-the-review-met) because a shard had no leader during a flood of starts.
That seed held at `84f043d`, which schedules floods differently, on a machine that was not overloaded.

`make fuzz`, and so `make soak`, can stop at seed 42 of `FuzzEntryIsBounded`. That input passes, but takes about 20 s, and Go ends an input after 10 s while it fuzzes.

### What no run has shown

No run has shown a real disk that returns errors or tears a block. A file that is damaged while its node runs has been shown only in the simulation. The random schedule of `verify` says little about P7,
because the engine mostly absorbs its floods of starts.

## Bugs that were found

Each of these has been fixed. They are listed roughly in the order in which they were found.

| Found by | Symptom | Cause |
|---|---|---|
| simulation | A refused start existed. | A repeated frame was logged after its first copy had been refused. |
| simulation | A request got 504 although its shard had a live quorum. | No refusal could be final once an attempt had been lost. |
| simulation | A request got 504 while the leader was flapping. | Each lost frame cost 2.5 s. |
| simulation | A shard had no leader for good. | Rebooted replicas waited to reach uncommitted log entries that had vanished with a wiped disk. |
| simulation | A replica fetched snapshots for ever. | The leader was not told that a snapshot had been installed. |
| simulation | A timer was 10 s late. | Delayed heartbeats of a paused leader kept its followers from starting an election. |
| simulation | A job was leased twice. | Needless elections discarded the leases. |
| simulation | One wrong clock of two moved the shard's time by 200 ms. | The tolerance was 250 ms. |
| simulation | Raft panicked under `--trust-disks`. | A blank or shortened log passed for sound. |
| simulation | A replica waited in spite of `--trust-disks`. | The removal of a file was not synced. |
| simulation | An idle view kept deleted instances on disk. | Only a new entry caused a checkpoint. |
| simulation | A staged snapshot leaked. | It was not aborted on closing. |
| `verify` | A start was answered after 8.3 s. | Each of its steps had its own deadline. |
| `verify` | Events got timestamps 109 ms ahead. | A leader with a wrong clock relied on an imprecise first reading of its peers' clocks. |
| `verify`'s list of promises | A publication was acknowledged before the signal wait of the instance it started was open. | The acknowledgement barrier covered only starts. |
| shard tests | A correlation key delivered nothing more. | A wait's closing overtook its opening, and the offer to it went unanswered. |
| shard tests | A signal was delivered twice. | Its origin sent it again after the receipt had been swept. |
| shard tests | A message that should have started an instance expired. | A later wait had moved their shared cursor past it. |
| shard tests | Rows leaked: closed waits in an idle mailbox, and the last changes of an idle shard. | Only new traffic cleared them. |
| shard tests | A batch of timers, or a late wait on a deep buffer, could hold a shard for long. | Batches were bounded only by count, and the wait walked the whole buffer. |
| fuzzing | A malformed change of the catalog crashed a node at every start. | It was saved before it was checked. |
| fuzzing | Frames from unknown nodes took up memory, and a false echo hid a dead peer. | Frame headers were not validated. |
| placement tests | With uneven zones, one node held 72 of 100 shards. | Every cell borrowed from the same node. |
| end to end | An idle node never freed its log. | Only a write dropped segments. |
| review | A deployment of 55,000 processes blocked the catalog for good. | Its entry was larger than a frame. |
| review | A message that starts 40 large processes could never be published. | All their models were sent at once, and overflowed the queue. |
| review | Thousands of job types locked all workers out. | Types with jobs counted against the limit on types polled for. |
| review | Jobs with large headers were leased to nobody. | Headers did not count towards the size of a reply. |
| review | A node could panic just after starting. | It assumed that timers fire in order. |
| review | Starts of unknown processes, and a signal with 1 MB of variables, overran memory. | Neither counted towards a memory limit. |
| repeated check | With two disks wiped, a shard went on without acknowledged writes, and reported nothing. | The answers of empty replicas counted as evidence that nothing was lost. |
| repeated check | Timestamps ran up to 75 ms ahead under a slightly wrong clock or jittery links. | The leader used its uncertain estimate of the time instead of waiting out the uncertainty. |
| simulation | A start was answered after 8.6 s. | It waited for a model that a later request was having logged. |
| simulation | A shard with one bad disk waited for an operator. | The fix for two wiped disks mistook the interrupted installation of a snapshot for a loss. |
| simulation | A signal got 504 under a partial partition. | Its shard's leader could reach none of another shard's replicas, and only those forwarded calls. |
| simulation | Timers were 7 s late just after a disk had recovered from being very slow. | The others had dropped the log that its replica lacked, so it needed a snapshot. |
| simulation | A request got 504 within a second, with a live quorum. | A write whose outcome was unknown gave up when it met the full queue of an unhealthy leader. |
| simulation | A shard had no leader for 17 s after a reboot. | Delayed heartbeats from the leader's earlier run kept its followers from starting an election. |
| simulation | A replica lost its last checkpoint without any fault of its disk. | It was killed before the checkpoint's last fsync, went on from the page cache, and then lost power. |
| simulation | An instance showed a signal wait that its journal had not opened. | Waits that the signal's directory had not confirmed were listed with the rest. |
| `verify` | A node answered after 9 s. | Its control loop waited for a stalled disk to take a line of its log. |
| `verify` | A shard answered no read for half a minute after a stall of its disk. | The stall was charged to the reads' share of the apply loop. |
| `verify` | Live shards got a signal after 5.5 s. | Only the shard of its name could distribute it, and that shard had no quorum. |
| `verify` | A signal missed an instance that had just taken a message or another signal. | Those were acknowledged before the wait that they led to was open. |
| `verify` | A job was leased twice. | A leader that was re-elected forgot its leases. |
| review | An instance could take two messages out of order. | The update about its later wait overtook that of the earlier. |
| simulation | A timer was over 5 s late, and a start was refused after 5.5 s (seeds 4022 and 1071). | A replica that was needed for the quorum counted only once its snapshot had come. |
| simulation | A signal with a reused id got 504 instead of 422 (seed 3509). | Any refusal after a fallback broadcast counted as unknown, even if no shard had taken it. |
| simulation | A wiped node said that it was ready, so the test wiped the next disk. | Between a shard's seal and the start of its successor, readiness counted neither of them. |
| simulation | **A replica's rows differed from the others'** (seed 4702). | A flipped bit cost Pebble's manifest its last sequence number. The store opened as blank, and its old rows came back later. |
| `verify` | One start in an hour got a timestamp 1.03 ms ahead, under a wrong clock. | A leader took 2 ms of uncertainty for rounding, where a millisecond is promised. |
| review | A replica said "opening its store" until its node was restarted, and a move never ended. | The disk was full just as a snapshot or a fork was put in place, and each retry used an import that the first had ended. |
| review | A node's log grew without bound while a move could not end. | The sealed shard's last entries kept every later segment, as would those of a shard without a quorum. |
| simulation | A node started an old version, though the deployment had not named it as unreached. | The node that took the deployment had a full disk, and its local cache of the catalog lacked the newest members. |
| simulation | **A founder served an old shard and a second catalog** beside its cluster's (seed 19332 with moves). | Its disk was a copy from when it had the only replicas, and those had no peer to verify it against. |
| simulation | A request got 504 from a leader whose links flapped too fast to depose it (seed 13141 with moves). | A call was tried only every 500 ms. A script that does just this failed 32 of 60 seeds, and now none. |
| review | A young shard's log could be dropped while it was being replayed. Read in the code, never seen. | What a damaged store had released stayed released after the store was thrown away. |
| review | A request was acknowledged before the signal wait that it led to was open: in a child of a parent with over 256 calls, after a migration or a deployment, after a child's early escalation, and in an instance that an end made room for. | The first and third were left out to avoid deadlocks. A wait's path was judged only as it opened, and an end was not followed to the next start. |
| review | An instance got two signals with one id. | A shard that had one content by a fallback broadcast took another from the name's shard. |
| review | **With the catalog down, a wiped or restored node started an old version,** though the deployment had not named it. | It believed whichever nodes answered, and the deployment had missed those. |
| simulation | A shard stalled for 14 to 23 s with a live quorum, under slow snapshots. | A replica that was rebooted or had lost its disk could not go on with the log alone. |
| review | A lone founder that returned out of reach with a bad disk kept its second cluster, or dropped what it had acknowledged without warning. | It ignored other clusters' invitations, and took a later catalog for ordinary gossip. |
| simulation | A drain was accepted and could never end (seed 29443 with moves). | Nodes were counted against the replicas that the catalog had, while a move was giving it one more. |
| simulation | A request got 504 with a live quorum (seed 402 with relays). | A relay could not reach the leader. Pings went direct and were answered, so each new attempt took the relay again. |
| a second checker | A cycle of one second lost occurrences at a change of leader. | Any delay longer than its period counted as an outage. |
| a second checker | A signal got 422, although a fallback broadcast had delivered it. | Its id had gone to other content, and the refusal did not wait to hear what the shards had had. |
| the race detector | The pacing of a checkpoint had a data race. | Pebble writes a file's blocks on a goroutine of its own. |
| a churn test | Deleted instances kept their space on disk. | Their tombstones lay in files that nothing told Pebble to compact. |
| hand-made schedule | **With two disks wiped one after the other, acknowledged writes were lost** while every node reported that it was ready. | Lost disks were counted only once, and a peer could lose its disk after it had answered. [Details](../2027-01-01-disk-recovery.md). |
| `verify` | A node with a damaged file reported that it was ready. | Nothing checked a file that no request read. [Details](../2027-01-01-scrubbing-and-comparing.md). |
| hand-made request | **One valid request killed all three replicas of a shard,** and did so again at each restart. | Budgets covered one step or one batch, but not the loops around them. [Details](../2027-01-01-entry-budget.md). |
| hand-made schedule | A boundary timer beat a message that had been acknowledged 20 s earlier, and acknowledged messages expired on a busy key. | A publication was acknowledged as soon as it was stored, and a key delivered one message in each round trip. [Details](../2027-01-01-message-deadlines.md). |
| hand-made schedule | A message through a node that had missed a deployment started nothing, or an old version. | The node decided what a message starts, from its local cache of the catalog. [Details](../2027-01-01-start-events.md). |
| hand-made schedule | The search of definitions went backwards. | It read the node's local cache without asking the catalog for its version. [Details](../2027-01-01-searches-that-would-mislead.md). |
| hand-made schedule | Under overload, the repeat of an acknowledged start was told that nothing was stored. | Admission came before the look-up of the request id. [Details](../2027-01-01-repeats-under-overload.md). |
| hand-made schedule | Starting a node beside a dead one made the healthy nodes fail their readiness probes. | New replicas were placed on the dead node. [Details](../2027-01-01-join-beside-a-dead-node.md). |
| review | A timer cycle lost the occurrences that fell due during an outage. | Only the first missed one fired. [Details](../2027-01-01-cycle-catch-up.md). |
| simulation | A lone founder served from an older disk and then rejoined its cluster without warning. | It could not tell later that it had served from that disk. [Details](../2027-01-01-lone-founder.md). |
| simulation | After `millrace recover`, a replica said for good that it was catching up. | It still believed an earlier leader about how much was committed, although the loss of those entries had been accepted. |
| simulation | A few starts a second were refused while two clocks were 400 ms apart. | The wait for the clocks was taken for overload. [Details](../shard-time.md#two-clocks-that-differ-a-little). |
| simulation | A request got 504 while a former leader was behind slow links. | Its refusals came too late to be read, so each attempt went to it again. [Details](../2027-01-01-slow-links.md#a-route-that-never-left-the-former-leader). |
| simulation | A job was leased twice by a leader whose store had been rebuilt. | It replayed an earlier failure of the job, which ended the later lease. |
| simulation | An idle node never took its lead back. | Its disk had last been measured as slower by chance, and nothing measured it again. |
| simulation | A repeat renewed a message that had been taken. | The answer to its offer was still on its way. [Details](../2027-01-01-message-deadlines.md#renewal). |
| simulation | A shard had no leader for 2.8 s after one node had died. | Two followers campaigned at the same tick, four times in a row. The one with the earlier place now withholds its pre-vote. |
| `verify` | One timer in an hour was due 4.5 ms early, under a leader whose clock was slow. | A follower had stalled between reading its two clocks, so its clock looked slow too. [Details](../shard-time.md#the-order-of-two-readings). |
| simulation | A shard with two bad disks went on waiting after one had been put back. | The replica had skipped a term on the empty disk, which counted as a promise that the former disk lacked. |

Where a rule of the checker was itself wrong, the journal records the change and its review, under [verify](../verify.md), [simulation](../simulation.md)
and [aimed verify](../2027-01-01-aimed-verify.md#what-was-wrong-at-first).
