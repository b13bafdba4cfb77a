# A deleted process stopped the partitions of its group

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** Deleting one of two processes that share a topic and a group, while a record is on its way, stops the partitions for the other.

**Cause.** A record that was partly sent kept its writes, whatever had been deleted.

**Fix.** A start that is not found gives way to what starts that process now, if anything does.

**Test.** `TestKafkaGroups`.

**Cost.** None.
