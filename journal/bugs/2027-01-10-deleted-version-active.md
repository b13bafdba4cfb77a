# A deleted version said that it was active

**Found by** an evaluation of a46fcb10 from a user's side.

**Cause.** A definition's status knew only of suspension.

**Fix.** Its state is `DELETED`. Camunda also has `DRAINING`, for a version whose instances still run. To tell the two apart, reading one definition would have to ask every shard.

**Test.** `TestADeletedVersionSaysSo`.
