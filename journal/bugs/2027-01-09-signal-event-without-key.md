# signal-event-without-key

**Open.** **Found by** the independent check of the promises, as [F15](../runs/2027-01-08-promise-check.md).

**How it shows.** `55b86ba7` delivers eight signals while two of four nodes are paused. After the upgrade, searches by `signalKey` find 80 of the 96 instances. All have the signal once.

**Cause.** That release let a signal bypass the shard of its name, which hands out the key. So the event has the name and the request id, but no key.

**Why the conversion does not mend it.** The only row that joins the key to the id is the broadcast, which that release deleted after the dedup window.
If every delivery bypassed the name's shard, the key is then stored nowhere. For the signals of the last window, a search could ask for the id first, and then look for that.
This would need a second index of every signal's event, and was not built.

**Test.** `e2e/testdata/open/upgrade/signal_event_without_key.py`.
