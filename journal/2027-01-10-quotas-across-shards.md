# Quotas across shards

## The problem

Each shard enforced the share of its slots alone. On 12 shards, one large instance had orders refused at 16% of `storedBytes`, and one
correlation key had 743 to 754 of 900 messages refused at 60% of `startsPerSecond`. That gets worse as a cluster grows. But no process may see every start.

## Options

Only the last was built. The numbers of the others are worked out for 12 shards, reports every 250 ms and a quota of 200.

| Option | Verdict |
|---|---|
| A shard that runs out asks all others | In a flood all run out, so the calls grow with the square of the shards. |
| One bucket at a keeper, which shards debit afterwards | Each shard can spend the whole burst before it hears of the others: 2,400 starts, and then 11 s of refusals. |
| Rates that a keeper hands out by reported demand | As a flood begins, the first shards to report are given what the later ones are about to use. That is about 100 starts too many. |
| Tokens that have overflowed one shard's bucket are lent to another | Built. No token is made twice, so the bound is the same as before. |

The ledger is in the memory of the leader that has the slot of the tenant's id, so tenants spread over the shards. It gets at most 1,000 reports
a second, since shards report less often as they get more. Overflow is given up only while some shard wants more. Otherwise each rush would begin with a second burst.
The price is that a hot shard waits for up to four reports before its first loan.

Stored bytes are a sum of the shards' last counts. While some slots have no count, the greatest total that any reporter knows stands. Assuming that
those slots have used their share was rejected, because all shards are uncounted after a restore, and every tenant would seem full.

A wrong guess: a verdict at the term's first tick seemed early enough. In the simulation a start reached a new shard before that, so a shard now adopts its node's knowledge as it opens.

## What is left

Documents, buffered messages and deployed files still do not count as stored bytes. The reports were not measured on a large cluster.
