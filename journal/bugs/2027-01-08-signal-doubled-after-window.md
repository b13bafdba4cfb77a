# A signal that was repeated after the dedup window reached an instance twice

**How it showed.** A shipment waited for a signal in a loop. A repeat under the same id after 25 hours got a new key, and rerouted it again.

**Cause.** A signal's id was kept for the instances that it had started, but not for those that it had reached, which can be millions.

**Fix.** Each shard reports the oldest and the newest instance that it reached, and the id is kept until no instance in those ranges is left. A row has at most 16 ranges, and the last grows to include the rest, so a wide signal's id can be kept for longer than it needs to be. Keeping it until every older instance had gone would have been simpler, but one resident would then keep every id for good. The ids of thrown signals are no longer kept at all, because their throwers confirm that they will not repeat them.

**Test.** `TestASignalsIDIsRememberedUntilTheLastInstanceThatItReachedIsGone`, and a new case of `TestAnIDIsRememberedForAsLongAsItsInstanceIsKept`.

**Cost.** One small row for each client's signal while its instances are kept, and one question to a shard in each retention period.
