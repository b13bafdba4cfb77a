# Refusing calls to a shard that is down

Date: 2027-01-08
Status: current

## The problem

A call waited its whole 7 s for a leader, however long its shard had been down. Clients have only so many threads, so with 6.2% of the shards
down, eight threads' starts fell from 155 to 11 a second, and four readers of the feed from 210 to 23 pages a second. Searches took 4 s.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Give up once a route has had no leader for 3 s | A slow election or one broken link would look the same, and each node would have to wait once for each shard. It remains as the fallback, at 7 s. |
| Have the catalog announce dead shards | The catalog may be down too, and a node that is cut off needs its own verdict. |
| Ask the replicas | **Chosen.** A shard is down if each replica is silent, or says that it has lost touch with a majority. One survivor's word saves a node its own wait. |

A wrong verdict can only refuse needlessly, because only calls that were never sent, and reads, are given up. For that, a write to a leader that
has long been silent first waits for one ping. Envelopes between shards keep waiting, since nobody's thread is held by them.

A start without any id of the client's gets a new made-up id if its shard is down. It cannot be doubled, because a write that may be stored is never refused.

## The result

With one cell of 16 down on 48 real nodes, starts went from 159 to 158 a second, and pages of the feed from 265 to 197. That is one run on a busy machine,
and the feed's readers lose 6% of their cursors.

The silence that counts was first 3 s. It is 3.5 s, so that calls still ride out an outage of three seconds.
