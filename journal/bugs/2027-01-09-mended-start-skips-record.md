# A mended group committed its backlog without effect

**Found by** the independent check of the connectors at ea5388cd.

**How it showed.** A group stopped at a record that met no condition, while another published their shared message. After a deployment that accepts it, the record started nothing. 41c8fb7b started it.

**Cause.** The stored message excluded the process, and the group's own publication was a repeat.

**Fix.** A repeat names the processes that it is for, and is refused if the stored message excludes one. That one gets a message of its own, for its waits too.

**Test.** A subtest of `TestKafkaStartsAcrossDeployments`.

**Cost.** `Publish.processes` is in the log entry of each record.
