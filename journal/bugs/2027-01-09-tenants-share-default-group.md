# Two tenants shared a default group

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** Two tenants with the same process id and no group of their own join one Kafka group, and each loses about half of its records.

**Cause.** The default group had only the process's id.

**Fix.** It has the tenant too, and begins at the offsets that an earlier release left under the old name. A named group is refused to a second tenant on the same topic.

**Test.** `TestKafkaGroups`.

**Cost.** A new name for such groups, and the tenant in each offset's note.
