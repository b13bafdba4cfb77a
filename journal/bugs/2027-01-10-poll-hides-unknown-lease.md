# A poll gets 200 while one shard may hold a lease for it

**How it showed.** The manual promised 504 for such a poll. One that had jobs of other shards got 200, and nothing in it told of the doubt.

**Fix.** The reply has `inDoubt`. Zeebe's protocol has no place for that. The lease itself was always given back as soon as its shard answered.

**The option that lost.** To answer 504, the node would have to give back the jobs that it has. Each poll beside a slow shard would then fail,
so one shard would starve the workers of all the others, against P9.

**Test.** `TestASilentShardKeepsBackNoJobsOfThePollsOtherShards` in the simulation.

**Zeebe's protocol** (zeebe-poll-hides-leases) is no bug. Its answer says only that the worker has these jobs, which is true. It does not say that there are no others, and a poll without jobs
gets an error. The jobs in doubt reach no worker through that poll, and the node gives them back by itself, so the worker could do nothing with the mark. The protocol has no field for it.
