# Review of the tests that changed with the bug fixes

Date: 2027-01-02
Status: current

A test may only be replaced by one as strict, and someone who did not write the change must check that. These are the verdicts on the
changes from `5c48dae` to `45cd45d`. The checkers in `internal/testing/verify` and the Makefile did not change.

| Test | What changed, and why | Verdict |
|---|---|---|
| `FuzzPlacementChangesNoHistory` | It has richer models and more requests, but had come to demand only the same answer from both clusters. | **Restored:** both must accept each request. |
| `TestAFeedCursorKeepsItsCluster` | A new test in a file of the same name overwrote it. | **Restored.** |
| The exhaustive search, healing | A group had eight passes to heal instead of six. | **Restored** to six. |
| The simulated operator | It ended a bad disk's wait in any group once any peer had rebooted. | **Narrowed** to waits that name a rebooted node. |
| `TestTheConsoleInABrowser` | A file of tests no longer has a limit of two minutes, because one test asks for three. Each test keeps its limits. | **Looser.** The limit only guarded against a hang. |
| Scripts, random runs and the exhaustive search with a bad disk beside a reboot | The shard may wait, and an operator vouches for the sound disks. | **Looser** about going on unaided, as the contract's first conflict requires. As strict about data. The unaided case is an expected failure. |
| `TestAnInstanceThatCannotComeBackExtendsNothing`, `message_extended_and_repeated` | A message expires one time to live later, since an operator could bring the instance back. | Later by design, and pinned to the millisecond. The lost case has its own test. |
| Tests of refusals on a full disk | Some small messages are accepted first. A signal of 512 KiB needs more free space. | The refusal comes later by design, and is still demanded. |
| Simulated leaps of time | They are exempt from the new wait after a jump of all clocks, for the rest of the run. | Sound. Wrong clocks are not exempt. |
| Tests of `Recurs`, `Reopens`, `Followed`, `BySuccession` and a rollout's wait | They went with the code that they tested. | As strict. Other tests cover the behaviour. |
| `message_not_extended_for_children`, FEEL's year 10000, the repeat of an awaited start | They had asserted bugs. | Rightly replaced. The erased result is an expected failure. |
| Expected failures for FEEL's range and for Java's batches | They are ordinary tests now. | Stricter, but Java's empty list is a new expected failure. |
| A loss that is accepted without the catalog | The shards must now wait, so the order is repeated. | As strict, with the same faults and final assertions. |
| Founding in the simulation | An operator orders it, and no longer changes a wiped founder's flags. | Stricter. |
| The fault of two disks, the deck of faults, `FuzzEntryIsBounded` | They have more cases, so each seed draws differently. | No bound is looser. A further seed found a bug, and is kept. |
| The sabotage of syncs, tests of a damaged log | They fit the larger header, and the wait after a wholly lost log. | As strict. |
| The harness of `internal/process`, and its random modifications | It knows postponed tokens and three more inputs, and checks more. It leaves out a termination that did nothing. | As strict or stricter. |
| Scripts of shards, REST and DMN | Replies are held longer, and answers have more members. Four scripts have other inputs to reach their cases. | As strict. |
| Unfinished gRPC messages, the alert for jobs, the fake engine of job streams, excerpts | They now reach their subjects, or compare more. | Stricter. |
| The model cache, long cursors, the legacy's fields, `insist`, `mend.spec.ts` | They follow the code, with the same assertions. | As strict. |
| `promise-check`, the repeat of an awaited start after an erasure | A missing result breaks `erased-result-differs` instead of `answers-differ` or `repeat-refused`. | As strict, unless that rule is ignored. |
| `promise-check`, `twobad` and `bad-status` | More disks go bad with a reboot. The new story `malformed` may get 400 and 413. | Stricter, and as strict. |
| `promise-check`, `-fence` | It defaults to 0, as the nodes now do. | No rule changed, but the fault `fenced` **tests no fence** unless the flag is given. |

## What was only skimmed

The shard scripts were compared mechanically for lost lines, and their new lines "held" and "released" were not read one by one. Wholly new
tests, and the outside checker's new stories, were not reviewed. The browser tests and the outside checker were read, and not run, for this review.
The exhaustive search ran with six passes at its usual depth only.
