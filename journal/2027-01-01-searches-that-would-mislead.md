# Searches that would mislead

Date: 2027-01-01
Status: current for what is deployed; the refusals of what has ended are superseded by [history by replay](2027-01-01-history-by-replay.md)

## What is deployed

The search of process definitions read the node's own copy of the catalog. A node that had missed a deployment showed less than
another had just shown, and the answer named no position. A deleted form likewise came back through such a node.
`TestReadsOfWhatIsDeployedNeverGoBackwards` failed on all six of its seeds.

These reads now ask the catalog for its version, wait until the node's copy has it, and answer from the copy. A node has one such question under way at a
time, shared by all its waiting reads, so the catalog's work is bounded by the number of nodes and not by the traffic. The cost is a round trip, and 503 while the
catalog is out of reach. Two other options were weighed on paper:

- Answering from the copy and naming its version leaves it to the client to notice. P6 promises more: no later answer to any client reflects less.
- Answering 200 with the catalog named as missing follows the other searches, but leaves an empty page that stock clients would believe.

A read of one process definition stays local, because a definition never changes and is still served after its deletion. Evaluating a decision stays
local too. It runs something, like a start, and must go on without the catalog.

## What has ended

In Camunda's API a search for elements, incidents or user tasks covers all states unless it names one. Ours covers only what is current. For a completed
instance it answered 200 with no items, which says that nothing ever happened.

| option | outcome |
|---|---|
| Serve ended items | Right in the end, but it needs an index of them. Not built. |
| Refuse every search that names no state | Simple, but finding the open incident or user task of an instance is commonly written without one, as our own tests of the Java client do. |
| Refuse every such search that is empty | A client that polls until a user task appears would be refused, although the empty page is true. |
| Refuse an empty one only if something that has ended would match | Chosen. |

After an empty first page the node asks the shards again, and they look for an ended match in the journals. That work is bounded by 16 steps of a search on each
shard and 2,048 events of each journal. What is not ruled out within those bounds is refused, and the refusal says to name a state, which skips the second pass.

A page that has items is still only the current part of Camunda's answer. It says so in `onlyState`, which a stock client does not show.
