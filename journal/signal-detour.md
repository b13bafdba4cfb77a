# A signal whose own shard is down

Date: 2027-01-01
Status: current

## Problem

One shard, that of its name, knows which shards want a signal, and sends it round. P3 says that while some shard
has no majority "the other shards deliver all the same", and that shard is no exception. `verify --nodes 5 --duration 14m
--rate 100 --seed 4242` saw two deliveries after 5.5 s. Its rule had mostly excused this by counting from the first delivery.
Counted from the sending, the same record has 10 late deliveries.

## Options

These were weighed on paper, and the last was built.

| | cost when all is well | survives |
|---|---|---|
| Log every signal on every shard | a narrow signal wakes the whole cluster, against P9 | anything |
| Three directories for a name, a majority of which decide | three times the commits, and consensus between shards about request ids | one dead shard; two dead nodes of five kill several |
| **A detour: after 1.5 s without an answer, the node takes the signal to every shard** | a seek when a shard registers | anything |

A detour costs each shard the signals of the dead shard's names. That is one shard's share of all signals, so it does
not grow with the cluster.

## The hard part: repeats

The request may repeat one that was acknowledged yesterday. A shard whose first subscriber came this morning has never
heard of it, and would deliver it to a wait that opened after the acknowledgement. Only the dead shard remembers.

So the directory answers a registration with the hashes of the ids that the name has had, and sends the shard all
later ones anyway. A listening shard thus knows every id. The list is cut off at 16,384, and a shard that got no list waits
for the name's shard until those ids have left the dedup window. That is the one case left in which a dead shard delays another's subscribers.

A shard that delivers by a detour announces the signal to the name's shard, by mail. So the dead shard's own subscribers get it
when it is back, even if the client has given up, and the counts in the signal's status come out right.

## Waits that a message or a signal opens

"The request that opens a wait is acknowledged no sooner" had been kept only for requests addressed to an instance. With *wait for
a message, then for a signal*, `verify` lost 101 to 208 signals in runs of two or three minutes.

Acknowledging every publication only once it is taken would put two trips between shards into the main job's latency, and a port
closure's acknowledgement behind 500,000 deliveries. Instead the model says which waits are *chained*, that is, can lead to a signal wait
within a step. Only for those is the reply to the offer or the signal held, which keeps the mail unconfirmed, which holds the
request. Kestrel's shipment has none.

## Decisions, long steps and calls

The same paths can pass a called decision, the rest of a step that was cut short, a child's start or a child's end. The model now
marks three goals for each element: a signal wait, a call, and the instance's end. Which of them count is decided for each instance.
Calls count once the catalog has a process that waits for a signal as it is called or after a call, and the end of an instance that a message
started once it has one that waits as a message starts it. Nodes name these *relays* in their commands, and shards in their mail. A cluster without
these paths holds nothing.

At first each call told its child whether the parent went on to such a wait. That is more exact, but goes stale when the parent is migrated, and putting it
right means mail to every descendant and every mailbox that they wait at. A migration's target has to be deployed first, so the catalog knows in time. A wait
is now filed with the relays that would chain it, and judged when it ends. The price is that one such model slows the acknowledgements around all calls. Holding
them in every cluster would be simpler still, but any job that ends a child would then be unknown while its parent's shard is down.

A row counts the mail in the outbox that holds an instance, so finding out whether it is held no longer looks at each of its waits.

Two things would deadlock, and were at first left out. A child's throw cannot be held while the call is, since each would wait for the other. Now it is answered
at once and sent again as an *echo*, which holds the child's requests but not its call. And held mail kept its place among the 2,048 that may be under way to a shard, so
a parent with over 256 open calls held none. Now a quarter of those places may wait. Mail beyond them is told at once that it is held, and asks again after 500 ms.

A thrown signal is not followed. Calls form a tree and starts a line, but signals can form any circle, and finding those takes a protocol between all shards.

## One id, two contents

A shard that had one content by a detour used to deliver another that the name's shard had accepted under the same id, since that would be acknowledged. Now
it declines, and says so in its receipt and in its report, either of which may come first. The signal is then refused if nobody got it, and stays unknown otherwise.
Always refusing would need the shards to agree before any delivers, which is what a detour is there to avoid.

## A wrong guess

We first meant the node to ask each taker afterwards whether its waits were open. That needs a list of takers, which for a signal
has no bound. Holding the mail's reply needs only what the receiver knows already.
