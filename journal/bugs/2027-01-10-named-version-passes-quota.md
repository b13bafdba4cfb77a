# A message that named an earlier version passed the quota

**Found by** an independent check of `7db3989f`.

**How it showed.** All of 100 such messages started an instance of a tenant that was over its quotas.

**Cause.** After a refusal, the node asks whether a message would start anything, and lets it through if not. That question left out the versions that the message names.

**Fix.** The question has them, and the shard judges those.

**Cost.** A refusal stands if the shard has never logged a named version, even if an instance of its process waits for the message.

**Test.** `TestAMessageThatNamesAnEarlierVersionIsHeldToTheQuota` in `internal/testing/sim`.
