# An element that is deployed later takes another's message

**Found by** reading the first fixes of the connectors.

**How it showed.** Two processes take one message from one topic. A wait of the one that is deployed later gets the other's variables, whatever its own condition. So does a start event that is deployed in the middle of the other's batch. An instance that the later group's backlog starts comes after those messages, so it misses the ones that meet only its waits' conditions, and can get newer records before older ones.

**Cause.** A message is for every element of its name and key unless it names that element, and it cannot name one that is not deployed yet. The later group's own publication is a repeat.

**Fix.** A group publishes only for its own processes, and [no other's connector takes that message](../2027-01-09-connectors-across-changes.md#a-message-names-its-receivers). A group that finds the id taken publishes a copy for each of its processes, so each gets the records in its own group's order. An instance notes each record that it meets, and takes one copy of it even if it is migrated to another process in between.

**Test.** `TestKafkaGroupsThatShareAMessage`, the last subtest of `TestKafkaStartsAcrossDeployments`, and `copies_test.go` in `internal/connect`.

**Cost.** One small row for each record that a wait meets. A group that comes second makes two writes for each record, and each wait declines the other groups' copies. An element with a Kafka connector no longer gets the records of another process's connector.
