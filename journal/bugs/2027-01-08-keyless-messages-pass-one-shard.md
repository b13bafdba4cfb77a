# One unrelated model sent all starts by messages without a key to one shard

**How it showed.** As keyless-start-funnel. Of 600 such starts, the busiest of 24 shards got 6%. Once a process with a catch named `="reply-" + n` had been deployed, one shard got all of them, for good.

**Cause.** Waits for the empty key are all in one slot, so a message that one of them might take is referred there, and it started its instances there too. A name that is an expression counted as every name.

**Fix.** An expression that begins with a literal counts only for the names that begin so. And the mailbox of the empty key still decides what a referred message starts, but has the instance started in the slot of the message's id.
The busiest shard now gets 6% throughout. The mailbox starts an instance itself only while an earlier message that could not start the process may be alive, because the instance must not take that one.

We did not let the slot of the id start the instance before the referral. A process that both starts by a name and waits for it would then get a second instance instead of the message, and a refusal by the second shard would no longer mean that nothing was stored.

**Still open.** A referred message takes a commit on the shard of the empty key, and fails while that is down, even if no instance waits there. That breaks P9. Models from before cluster version 2 have no stored prefix, so their expressions count for every name.

**Why no design mends that.** A message that is acknowledged must reach a wait that opened before it, and one that opens within its time to live. So the shards that the message touches and those that the opening of the wait touches
must have one in common, for every such pair. The wait cannot know the message's id. If each message touched only the shard of its id, each wait for the empty key would therefore have to touch every shard, and would stand still while any is down.
P9 forbids that too, and more plainly. Any design in between makes both need several shards. A flag that says "nobody waits" is no way out, because the first wait would have to clear it on every shard.
So the empty key is one correlation key among others, with one shard, for the names that a model can catch.

**Test.** `internal/shard/message_keyless_test.go`, whose last test is expected to fail, and `TestANameThatIsAnExpressionCatchesOnlyWhatBeginsLikeIt` in `internal/cluster/catalog`.

**Cost.** A referred message that starts an instance takes two more commits.

**The independent check of the proofs at 45e0d0f3**, by reading. It holds for P9, since a message and a wait need a shard in common. It does not prove that one shard must commit every such message. A leased flag that nobody waits could spread the load, though not end the dependence.
