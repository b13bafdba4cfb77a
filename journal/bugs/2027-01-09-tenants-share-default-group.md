# Two tenants shared a default group

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** Two tenants with the same process id and no group of their own join one Kafka group, and each loses about half of its records.

**Cause.** The default group had only the process's id.

**Fix.** It has the tenant too, and begins at the offsets that an earlier release left under the old name. A named group is refused to a second tenant on the same topic.

**Test.** `TestKafkaGroups`.

**Cost.** A new name for such groups, and the tenant in each offset's note.

**During the upgrade.** A copy of 41c8fb7b and a new one consumed one tenant's topic together, each in its group, and all 1,380 records were taken once and in order.
With two tenants, one's old copy went on alone in the shared group while the other's was being replaced, and committed 200 records that the other then never read.
That is this bug in the old program, which leaves no trace of whose records it has passed over. With both old copies stopped first nothing was lost, so that is an upgrade step.
