# Finding an instance by a variable

Date: 2027-01-01
Status: current

## The problem

Only the business id was indexed. A search by an order number read every instance of the process.

## The options

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A global index, sharded by value. | It would ask one shard, but each change of a variable would become a message between shards, and the index could disagree with the instance. |
| Rows in the shard's replicated state. | Adding an index would rewrite every instance through the log. |
| Index every variable. | Every process would pay for what few need. |
| **A term in the view's index for each declared value.** | Chosen. The view is derived, can be rebuilt in the background, and already intersects terms. |

A term is a hash, and the search still compares the value itself. So an index can only save reads, and never changes a result. The random test of the view compares searches with and without one.

Two things followed from there being one term for each instance. A bitmap is now stored without the zero bytes at its ends, which leaves two or three bytes for a unique value. And values have no row for their count.

Indexing the variables of all scopes would make a step of a large multi-instance cost as much as it has elements. An instance with more than 32 elements and waits gets the one term "any value" instead, and every search reads it.

Every shard is still asked, so the cost of a search grows with the number of shards, though not with the number of instances.
