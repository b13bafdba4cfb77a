# signal-event-without-key

**Found by** the independent check of the promises, as [F15](../runs/2027-01-08-promise-check.md).

**How it shows.** `55b86ba7` delivers eight signals while two of four nodes are paused. After the upgrade, searches by `signalKey` find 80 of the 96 instances. All have the signal once.

**Cause.** That release let a signal bypass the shard of its name, which hands out the key. So the event has the name and the request id, but no key.

**The facts are gone after the dedup window.** Only the broadcast and the rows of seen signals join the key to the id, and that release deletes both then.
With `--dedup-window 30s`, it answered 404 for all eight keys 45 s later, while five instances' events had no key. Other instances' events may have it, but if every delivery bypassed the name's shard, it is stored nowhere.

**Within the window,** a search could ask for the id first and look for that, through a second index. Its answer would shrink again when the window ends, which P6 forbids. A lasting fix would have to add events to journals during the upgrade, those of ended instances included. Neither was built.

**Fix.** A search or a batch operation that could miss such a delivery is refused. See [the design](../2027-01-10-answers-that-do-not-mislead.md).

**Test.** `e2e/testdata/upgrade/signal_event_without_key.py`.
