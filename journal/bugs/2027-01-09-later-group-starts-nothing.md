# A later consumer group's records started nothing

**Found by** reading the first fixes of the connectors.

**How it showed.** A process was deployed with the start message of another, on the same topic and in a group of its own. It committed the backlog, and got no instance for it.

**Cause.** The groups share a message's id, so each publication was a repeat.

**Fix.** A repeat that is to start a process which the stored message did not know gets ALREADY_EXISTS. The record then gets a message of its own for that start event.

**Test.** `TestKafkaStartsAcrossDeployments` and `TestAMessageStartsTheVersionThatItNames`.

**Cost.** Three writes for each record of such a backlog. The row of a kept message id has the names of its processes. Ids that an earlier release kept have none, and count as repeats.
