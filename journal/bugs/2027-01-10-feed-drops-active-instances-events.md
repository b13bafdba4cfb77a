# Events left the feed while their instances were active

**Found by** a reading of the manual, which admitted it.

**How it showed.** An export that began on a cluster older than its retention lacked the start of every long-lived instance, so its views lacked those instances.

**Cause.** The change log was deleted by age alone.

**Fix.** A change is dropped only once its instance is gone. See [the design](../2027-01-10-erasure-and-retention-in-the-feed.md).

**Tests.** `TestTheFeedKeepsTheEventsOfAnInstanceThatOutlivesTheRetention` and `TestAReaderGetsEachKeptJournalOnceAndIsToldOfAnyOther`.

**What is left.** The changes that earlier releases have deleted cannot be made again, since a journal does not know its commits. A reader is told of that loss.
