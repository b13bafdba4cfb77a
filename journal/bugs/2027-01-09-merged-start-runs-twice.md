# A start event that took over another's message started twice

**Found by** the independent check of the connectors at ea5388cd.

**How it showed.** 1,500 records started 2,992 instances. The fix of renamed-start-drops-batch had widened that from one record to the rest of a batch. A group that lagged behind another with the same message doubled its whole lag when its message changed.

**Cause.** The old version was started as planned, and the new one by the name of the other process's message. In the second case both groups started it.

**Fix.** A connector's message starts no other connector's start event. A start without a correlation key is left to its own group.

**Test.** Two subtests of `TestKafkaStartsAcrossDeployments`.

**Cost.** If two groups share a message, [the second takes two writes](2027-01-09-later-element-takes-shared-message.md) for each record.
