# An idle type with maxActive stops while any shard is down

**Found by** an independent check.

**How it showed.** Beside a dead shard, a limited type got no job on the sound ones once it had been idle for a minute, or its limit had been set again.

**Cause.** Both made the limit's owner forget its counts, and a shard that cannot be counted fills any limit.

**Fix.** The counts last for as long as the type has a `maxActive`. A changed limit has every shard counted again, and the last count holds until it answers.

**Cost.** A leader keeps the counts of up to 1,000 idle types.

**Test.** `TestCountsLastForAsLongAsTheTypeHasMaxActive` in `leasing`.
