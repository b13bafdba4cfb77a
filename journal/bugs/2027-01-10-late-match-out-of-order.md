# An item that begins to match comes out of order

**Found by** an independent check of `bcd7ea53`. It is no bug.

**How it showed.** An item that began to match during a sorted search came on a later page, although it sorts before the items of an earlier one.

**Why it stays so.** Each page is in order, and has the first matches that no earlier page has had. Take an item that matches throughout, and whose priority rises above the last page's
before its turn has come. It must come exactly once, so it must come out of order. To a shard it looks just like one that has begun to match with that priority,
since a cursor may be used long after the shard has forgotten the earlier state. Leaving out what sorts before the last item would thus lose items that are promised,
and also those of a shard that was missing. The manual now says where such items come.
