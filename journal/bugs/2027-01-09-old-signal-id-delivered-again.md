# old-signal-id-delivered-again

**Found by** the independent check of the promises, as [F22](../runs/2027-01-08-promise-check.md).

**How it showed.** A signal that `55b86ba7` had accepted was delivered again when it was repeated after the upgrade and after the dedup window.

**Cause.** That release deleted a signal's id after the window, and never recorded whom the signal had reached. Only the journals of those instances have a trace.

**Fix.** After the conversion to format 4, a sweep reads each shard's journals and reports the ids to the shards of their names (`signals/id_recovery.go`).
Giving the remaining broadcasts a reach of all instances would have been shorter, but helps only the signals of the last dedup window.

**What is gone.** A journal lacks the key of a signal that came during an outage, and large variables that changed nothing.
If no instance has them, a true repeat gets 422 instead of its first answer. It is not delivered again.
A repeat that comes before the sweep has read a journal with its id is still delivered, as it was before the upgrade.

**Cost.** Each upgrade to version 3 reads the journals of the default tenant once, within the meter, because rows of format 3 do not show whether they were once of format 2.
There is a new envelope, `RecalledSignal`. Rows that 4b37015e has converted already are not swept.

**Test.** `TestTheIDOfASignalOfTheFirstReleaseIsKeptWithItsInstances`, which fails without the sweep. On three real nodes that were upgraded from version 1,
a repeat got its first key at once and a minute later, and each of ten instances had the signal once.
