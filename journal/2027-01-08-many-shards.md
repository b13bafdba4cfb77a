# Searches, positions and the export on thousands of shards

## The problem

400 nodes of 16 cores have 6,400 shards. A study of `55b86ba7` at up to 1,152 found three limits, and reading the code found two more.

- A node admitted 20,000 calls for gatherings at once, which is three searches at 6,400 shards. On 1,152 with a cell down,
  58% of ten searches a second were refused.
- Counts took a position only in the URL, and one of 6,400 shards got 431.
- Every open console asked every shard for the same counts every 2 s.
- Each shard was sent the whole position. That is about 70 KB to each of 6,400 shards for one search.
- The export learns of each shard from the one before, and queued the new cursor behind all the others. Finding S shards
  so took S²/2 reads, which is 20 million.

## What was built

**Merging on the leading nodes.** A search, a count or a read of batch operations goes to each preferred leader once, with the list of its shards. That
node asks its own replicas, merges their answers, and says which shards it has covered. The caller asks the rest one by one,
as before, so a split or a change of leader needs no new rule. The call travels as one for the node's first shard, which
gives it the router's retries and relays.

The other design was to have that node find the leaders itself. It would then wait up to 4 s for a dead shard, which is
longer than the router waits before it sends a call again, so it was not built.

A node that has not answered after 2 s is not given up, since it may only be far away. Its shards are asked as well, and
whichever comes first counts. A node's page is cut to that node's share of the whole page, and each shard's to its own.

**Each shard gets only its own part of a position.** A position that no answer gave, with entries that overlap, is still sent
whole, and weighs accordingly.

**Identical reads share a gathering,** but only one that begins after they came. Joining one under way would be cheaper, and
could miss a write that was acknowledged meanwhile. They wait for at most 200 ms, so a dead shard does not delay them twice.

**The export** puts a new cursor first. A failing cursor waits from 1 to 8 s, and only one worker at a time tries those.

## Results

`go test ./internal/testing/sim -run OnManyShards -v -wide-nodes 400` takes a minute and 8 GB. Times are simulated.

| | 96 shards | 768 | 6,400 |
|---|---|---|---|
| a count at an earlier position | 3 ms | 18 ms | 18 ms |
| its bytes on the node that was asked, for each shard | 85 | 42 | 34 |
| searches refused, of ten a second beside a dead cell | 0 | 0 | 0 |
| polls of 32 for 320 jobs | 14 | 13 | 13 |

On 66 real nodes with 1,056 shards, which shared five cores, a search took 27 ms and a count 38 ms, or 58 ms at a position of
6,400 entries. A hundred identical counts at once took 0.19 s, and 320 jobs took 12 polls. The export had all shards after
8.6 s. With a cell down, none of 100 different searches was refused. This is one run.

## The console on 1,056 shards

A second run had the same 66 nodes on four cores, which they filled even when idle. Twelve pages of the console were opened in Chromium, and all but one again with a cell down. Each loaded, no read took over 2.3 s, and
every list said that 48 shards were missing. A search paged through all 3,800 instances at a position of 16 KB, each of 14 polls for 32 jobs got at least 26, and the export to PostgreSQL had every instance after 47 s.

Two things were mended. A node in trouble was hard to find among 66 rows, so such nodes now come first. And every page fetched 153 KB about the cluster every 2 s, which would be 930 KB at 6,400 shards, so the pause now grows with the shards.
On these starved cores, nodes sometimes missed the survey's 600 ms, and the console then called their shards leaderless although they answered searches.
