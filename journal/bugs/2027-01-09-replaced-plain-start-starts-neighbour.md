# A deleted version's successor started a neighbour again

**Found by** the independent check of the fixes at d4478482.

**How it showed.** Two processes got one start message during a batch, and one's old version was deleted. The other got 1,983 instances for 1,000 records. 41c8fb7b stopped the partition.

**Cause.** The message that replaced the deleted start also started the other process, as the batch's own write did.

**Fix.** A replacement starts only the processes of the write that it replaces.

**Test.** Two subtests of `TestKafkaStartsAcrossDeployments`.

**Cost.** None.
