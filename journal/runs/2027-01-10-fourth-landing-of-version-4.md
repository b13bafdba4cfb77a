# The fourth landing of cluster version 4

Date: 2027-01-10

It fixes the rules of cluster version 4, at revision 26. It ends the three losses and wrong answers that [the third](2027-01-10-third-landing-of-version-4.md) left, and those that its own checks found.

## What was mended

| Fault | Since | Found by | What was done |
|---|---|---|---|
| [arbiter-on-former-machine](../bugs/2027-01-10-arbiter-on-former-machine.md), and two neighbours | this version | an earlier check, and the review of its fix | An arbiter without its record counts as lost, and no flag lets its group skip recovery. |
| cloned-disk-passes, and five faults of its fix | this version | [two](2027-01-10-check-of-the-stores-votes.md) [checks](2027-01-10-review-of-four-late-fixes.md) | [Nodes prove to each other that they share a store.](../2027-01-10-copies-of-the-store.md) Small uploads are a third slower. |
| new-named-child-missed | this version | an earlier check | [The feature is left out,](../2027-01-10-business-ids-of-children.md) since each design made some request need more shards. One of the ten models of Camunda 8.10 is refused again. |
| [outlasting-child-missed](../bugs/2027-01-10-outlasting-child-missed.md) | `a46fcb10` or earlier | [the check of sorts](2027-01-10-check-of-sorts-and-ranges.md) | A deleted parent leaves a row for each child that is still kept. |
| A large cancellation was dropped at a full queue | the fix above | its review | A cancellation is never refused. |
| [A timer start after its deletion](../bugs/2027-01-10-timer-start-after-deletion.md) | `a46fcb10` or earlier | [the promise check](2027-01-10-promise-check-of-bcd7ea53.md) | That deletion waits for the shard of its timer. |
| [A long run of one character hung a leader](../bugs/2027-01-10-packing-a-run-is-quadratic.md) | this version | the same | Packing is linear. |
| Parsing was quadratic in a model's jobs | this version | [the older reproductions](2027-01-10-reproductions-of-earlier-checks.md) | It is linear. |
| A lost entry was sent twice, and a slow copy began anew | | [a review](2027-01-10-review-before-version-4.md) | Both are mended, and their tests are as strict as before. |

`millrace replay` and `page.before` landed after an independent check, which mended six wrong verdicts of replay. `--weigh-every` is off again, because no measurement supports it.

## Where the goals stand

[One machine](2027-01-10-one-build.md) and [separate machines](2027-01-10-version-4-on-separate-machines.md) have every run, and what is in the way.

| Goal | Result |
|---|---|
| The peak night on 400, with timers within 2.5 s | Met, at 1.7 s, in one run. |
| One-core nodes do 3,600 | Met for two minutes, in three runs of three on the finished code. An earlier build missed the limits over ten minutes, with a p99 of 179 ms. |
| 48 machines keep 90% of the score of twelve, and 92% of the capacity | Missed, at 61% and 79%, on busy hosts. |
| A score of 1,000 on 400 | Missed. No rate that was tried kept the p99. |
| Twelve machines of eight cores do 2,000 | Missed, at 1,058. A shipment takes a third more CPU time there than on `a46fcb10`. |
| `season` scores 65% of `shipments` | Missed, at about a ninth, and outside the limits. |
| A p99 of 150 ms through six faults | Met for a kill and a wipe, at the lower of two rates. |
| Pairs of faults pass with default flags | Missed. They need `--arbiter`. |
| A job with a key costs 20% more | Missed, at 2.4 to 3.4 times. |
| Replay does 5,000 a core | Met from a backup, and missed from a cluster, at 3,700. Releases are not built. |
| The manual has under 45,000 words, and the README under 900 | Met. About 2,500 of the words that were saved moved to the packages' own pages. |

## Runs that failed

| Run | Verdict |
|---|---|
| `go test ./internal/testing/sim` at 8da50803, and `.ci/run` at 5adb1798 | Each passed Go's limit of 40 minutes with no test failed. Other checks shared the machine, and its host withheld up to 54% of the time. The limit is now an hour. |
| `.ci/run` at bf98ea90 | Its first stage passed, with the whole simulation. Under the race detector, two tests of `internal/connect` got 504 for a webhook with a megabyte of variables. The package took 144 s beside the others, where it had taken 56, and the two tests passed alone. Our first guess, the other packages, was wrong: without them three such tests failed, and the package took 210 s. Its own tests ran 32 at a time, and with four at a time one that had failed after 15 s passed in 3.6. So they now run four at a time, unchanged. We do not know whether the host or a change of ours had made the package slower. |
| `TestACallCanGiveItsChildABusinessID` | It tested the feature that was left out, and now tests the refusal. |
| `verify` on all three schedules, and two runs of `promisecheck` | [The promise check](2027-01-10-promise-check-of-bcd7ea53.md) judges each. None lost data or answered wrongly. They ran on crowded cores, so the bounds on time are not confirmed on this code. |

## What is open

- [An older copy of the documents' store](../bugs/2027-01-10-older-store-outlives-writer.md) can be accepted. Its first proof of impossibility did not survive a review, so it is listed as a bug. It is not among the README's, because the store has lost those bytes, and the answer says so.
- Two replicas that move at once onto copies of their folders, and both return, lose writes, as on `a46fcb10`. That is listed under [two-older-copies](../bugs/2027-01-02-two-older-copies.md). Its proof holds only because sound nodes must restart unaided with an empty `--state-dir`.
- [A crash before the switch of versions](../bugs/2027-01-10-crash-before-switch.md) and `busy-nodes-move-slowly` are new known issues without a test.
- Nine promises are weaker than in `a46fcb10`, and none was won back. [The review](2027-01-10-review-before-version-4.md) lists them.
- Unexplained: a stall of 9 s in one season, wiped nodes that took 12 s to rejoin, and the reproduction slow-failover, which needs quiet cores.
- The fixes of the deletion, the cancellation and the sentinel's mount came after the last independent review. The promise check ran with them.
- The guarantees do not say that a start or a call which overlaps a deletion may be logged after it.
- `--fence-after` still parses, with a warning, because the release documents it and an upgrade gives both programs one command line.
- `make quick` took 174 s on four cores beside other tests, where the goal is 120. `make test` takes over half an hour, where the goal was 12 minutes. The simulation alone took 26 minutes on a busy host. At its memory limit it spent some minutes almost wholly in the kernel, with up to 1.6 million interrupts a second, while its resident memory fell. We suspect that Go was returning pages, so a lower `SetGCPercent` is the next thing to try. Some scenarios of `promisecheck` are still in no target.
- Releases, counts by element and variable, retention for each process, business ids for message starts, reads on a standby, merging shards and parallel commits are not built.
