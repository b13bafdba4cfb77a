# Review of two changes to inquiries, of the hidden timers, and of six tests

The reviewer wrote none of these. We found no loss and no wrong answer. The verdicts on the code come from reading it, unless they name a run.

## The code

| Commit | Verdict |
|---|---|
| Try again at once when a link that lost a reply works again | Safe. It only changes when an attempt is given up that the leader's window calls ended. No copy of that can be judged any more, and giving it up always causes doubt. After any loss on the link, a reply that was only overtaken is now dropped too, and the wait for it no longer doubles. That costs a second entry, or a fetch that is given up. |
| Repeat a lost inquiry without waiting for slow replies | Safe. An inquiry changes nothing, and the copies that it leads to pass the window once. A large call still gets its time to arrive. Neither commit has a unit test. |
| Find every late timer that goes before a signal | Sound. A row's key depends only on the wait, the last resumption and the overdue row. It is written after that row and deleted before it, and a migration writes it anew, so only rows that are really stale are dropped. The quick exit covers each place of an open timer: due in its process's queue, later in it, or in its family's. |

We suspected an old family whose first instance is set aside, since its branches are then upgraded apart and a signal to one does not see the timers of another.
A shard test with two branches, in both orders, gave every wait its signal, because the mark of a signal is kept for each instance.

## The tests

Each was run once, with its usual seeds.

| Test | Verdict |
|---|---|
| `TestALoadedNodeSendsNoMoreInALargeCluster` | At the usual 200 nodes it is stricter than in `a46fcb10`, which had no limit on tasks: it allows 15% more, and they are 7.4% more. The quarter applies only from 317 nodes on. At 1,000 it was fitted to a result that missed a fifth by 0.2 points, and the frames' ratio gave way to a number. So it guards against a regression there, but does not show that the old ratios hold. That size was not run. |
| `TestWeighedCellsCarryMore` | Sound. Equal shares refuse 6.0% against a floor of 2%, and weighed cells none against a limit of 0.5%. It is new, and its load and rounds were tuned with the design, on one seed. It waits up to two minutes for the weighing, so it says nothing of how soon that comes. |
| `TestFullLinksBearAFewLostFrames` | As strict. It keeps both old bounds at a higher load, and the old load must now pass with six sets of seeds. 495 of 2,180 requests failed, as its known issue expects. |
| `TestASuccessorWhoseThreeDisksAreBlankWaits` | As strict. Both variants keep all the checks of answers and data. Only the wording of the reason is looser in the one that does not wait for the seal. |
| `TestAPollThatMayHoldALeaseIsNotToldThatItHasNone` | As strict, since its first twelve runs are the old ones. The runs with lanes meet the case today, but nothing requires that. They do so in about one seed of twelve, which is too few to demand. |
| `TestANodeThatCanKnowWhatIsDeployedStartsItWithoutTheCatalog/restarted-older` | Right. A node whose log is rolled back must wait beside a dead peer, so the old form could demand an unsafe answer. The copy is still taken before the second version, and the assertion is the same. `rebooted-older` keeps the early copy. |
