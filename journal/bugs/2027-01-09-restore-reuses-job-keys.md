# After a restore, a live instance handed out its lost keys again

**Found by** the independent check of the operator's tools at 41c8fb7b.

**How it showed.** Ten instances shipped after a point was taken, and went to a refund after the restore. Each refund's job got the key of the lost shipping job, so the late worker completed it. User tasks, incidents, elements and deployments got lost keys too.

**Cause.** A restore skipped only new blocks of keys. An instance went on with the rest of its own block, an element's key was computed from a version of the journal, and a deployment's key was a version of the catalog. All three come again.

**Fix.** A restore and an accepted loss share one rule, `Shard.noteSetback`: nothing is derived any more from a key that is older than the setback. Such an instance takes a new block, and each element that it activates gets a stored key. A deployment's key adds the keys that the catalog has skipped to its version.

**Test.** `TestAnInstanceThatIsSetBackUsesNoKeyAgain` in `internal/shard`, and `TestARestoredClusterUsesNoKeyThatWasHandedOutAfterTheBackup` for deployments.

**Cost.** An instance that has lived through a setback writes two more rows for every eight elements. `Meta` and `DeployAnswer` have a new field.

**Left.** The keys of message subscriptions and of decision evaluations name a version of a journal, and came again with it until [a later fix](2027-01-10-restore-reuses-evaluation-keys.md).
