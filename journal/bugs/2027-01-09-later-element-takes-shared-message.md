# An element that is deployed later takes another's message

**Found by** reading the first fixes of the connectors.

**How it showed.** Two processes take one message from one topic. A wait of the one that is deployed later gets the other's variables, whatever its own condition. So does a start event that is deployed in the middle of the other's batch. An instance that the later group's backlog starts comes after those messages, so it misses the ones that meet only its waits' conditions, and can get newer records before older ones.

**Cause.** A message is for every element of its name and key unless it names that element, and it cannot name one that is not deployed yet. The later group's own publication is a repeat.

**Fix.** None yet. A message of its own would reach the wait beside the first, so the record would be taken twice. The shard would have to know which elements have a connector, and keep every message of a connector from those that it does not name. A new version's waits would then miss what was buffered for the old one.

**Test.** The last subtest of `TestKafkaStartsAcrossDeployments`, which is expected to fail.

**Cost.** None.
