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

## Measured

Twelve nodes held two million instances, as processes on eight cores of one busy machine. One client searched for random order numbers, 1,000 times for each figure.

| | median | p99 |
|---|---|---|
| a model's index of a million instances, four times | 4 to 9 ms | 11, 18, 21 and 39 ms |
| an operator's index of 500,000 instances, which all replicas had built after 20 s | 12 ms | 33 ms |
| the same instances without an index, six searches | each used up its 1.5 s, and returned a cursor | |

The first run found a fault. The view was scheduled only when it lagged, so a shard without steps never began an operator's index. New settings now count as work.

A shipment has no index, and should cost what it did. We compared `110fac5`, which also brought suspension and actors, with its parent. Run in turn, a shipment took 777, 1,003, 1,040 and 1,007 µs of the
nodes' CPU before, and 970, 1,045, 1,045 and 1,100 µs after, but the machine's load kept changing. So we ran both builds at the same time on the same cores. In six such pairs, the newer cost between 1.8% less and 0.2% more.
