# The message for an older wait started a second instance

**Found by** the independent check of the edges at 41c8fb7b.

**How it showed.** Five calls started ten instances, while an older version waited for the same message under another key.

**Cause.** Each key got a message, and the latest version's start event took both.

**Fix.** The older version's copy is only for [its receivers](../2027-01-09-connectors-across-changes.md).

**Test.** `TestTheMessageForAnOlderWaitStartsNoSecondInstance`.

**Cost.** None.
