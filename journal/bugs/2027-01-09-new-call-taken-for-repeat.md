# New calls were taken for repeats after a message id had been refined

**Found by** the independent check of the connectors at ea5388cd.

**How it showed.** Three calls for one parcel got 200, and only the first acted. The fix of webhook-repeat-after-deployment had caused that.

**Cause.** The old version's id was the parcel, so another call had stored the old write.

**Fix.** An id that a model derives proves a repeat only if both versions give the same one, and the content, or else the key and the condition, are equal too.

**Test.** `TestANewCallIsNoRepeatForSharingAnOldMessageID`.

**Cost.** [A true repeat can act again](2027-01-09-changed-message-id-acts-again.md).
