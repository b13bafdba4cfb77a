# Each turn of a loop declined all that was buffered for a later wait

**Found by** the independent check of the connectors at 5a76a3cc, which had caused it.

**How it showed.** One call took 0.8 s with 66 such messages.

**Cause.** The instance had no place in the mailbox, so each new wait began at the first.

**Fix.** The instance notes how far an element has declined, and its next wait skips there after one offer.

**Test.** `TestATurnOfALoopCostsTheSameHoweverMuchIsLeftForALaterWait` counts 32 commits instead of 16 without the skip. The check's own case was run again.

**Cost.** One more offer for each turn.
