# A restarted shard started an old version for a newer one's occurrences

**Found by** `TestEachVersionFiresTheOccurrencesOfItsTimeAfterAnOutage`, under 4 of 20 other seeds than its own.

**Cause.** After an outage, a shard could elect its leader before that node had heard of the deployments in between. It then fired all the overdue occurrences with the version that it knew.

**Fix.** Timer starts wait until the node has checked what is deployed, as other starts do. The test now runs three seeds.
