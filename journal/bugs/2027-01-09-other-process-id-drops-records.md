# Another process's message id dropped Kafka records

**Found by** the independent check of the last fixes at 8140fc2f. 1a1e7bbf had caused it.

**How it showed.** Two processes read one topic, with one message name and key. The later had one message id for each key. While a message with that id from 41c8fb7b or the API was buffered, the other process got no new record, and no problem was reported.

**Cause.** A message named the ids of all newer definitions as signs of a repeat, and those included other processes.

**Fix.** It names only the newer versions of its own process.

**Test.** `TestARecordDoesNotDependOnTheMessageIDOfAnotherGroupsProcess`. Both of the check's cases were run again on a real broker, and hold. The fix has had no independent check.

**Cost.** None.
