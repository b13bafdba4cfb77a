# A move was abandoned after an hour although its copy made progress

**Found** by an independent check. A node joined over a link on which the shard's copy took 80 minutes. After an hour the
move was abandoned, and 797 MiB were discarded. The next attempt began from nothing, so a shard of over 90 GiB could never move.

**Cause.** `handoff.Coordinator` allowed a move one hour in each term, whatever its nodes reported.

**Fix.** The hour now counts from the last report of `Copying`. It still ends a move that cannot be sealed, as behind a backup that hangs.

**Cost.** A move whose observer applies entries but never catches up stays open. Abandoning it only began the same again.

**Tests.** `TestAMoveMayCopyForOverAnHour` in the simulation, and two cases of the coordinator's script.
