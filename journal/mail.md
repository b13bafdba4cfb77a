# Mail between shards, without channels

Date: 2027-01-01
Status: current, except that an offer now carries several messages; see [message deadlines](2027-01-01-message-deadlines.md)

## Problem

Message correlation and signals cross shards, and each must take effect exactly once through lost
replies, changes of leader and, later, splits of either side.

## Options

These were weighed on paper. Only the last was built.

| | state | after a split | a dead receiver |
|---|---|---|---|
| A sequence number for each pair of shards | grows with the square of the shards | pending mail must be renumbered, or watermarks kept for every ancestor | holds up only its own channel |
| A receipt for each mail, dropped below the sender's watermark | a row written and deleted for every mail | receipts go to both halves | holds the watermark, so receipts pile up everywhere |
| **Mail that states a fact** | none | rows are parted by slot like any other | holds up only its own mail |

## Decision

Mail is delivered at least once, in any order, and each kind is made so that a repeat finds nothing
to do.

- **News of a wait** carries its whole state: open or closed, and the last message it took. Later news
  replaces earlier news in the outbox.
- **An offer** of a message is answered by that same news. A repeated offer to a wait that has closed
  finds the answer still in the outbox, or else the mailbox has it already. So the outbox row is the
  receipt, and costs nothing extra.
- **Interest** in a signal name carries an epoch, and the highest wins.
- **A signal** is the one kind that needs a receipt row, one for each shard rather than each instance.

## What it costs

Every new kind of mail needs its own argument, where a channel would give one for all. The shard's
randomized test repeats, delays and reorders all mail for that reason.

## A wrong guess

We first meant a repeated offer to look in the instance's journal for whether it had taken the message.
That fails when retention removes the journal during an outage of the mailbox's shard: the answer turns
from "taken" to "gone", and the message goes to a second instance.

## One offer at a time

A mailbox makes one offer to each process at a time. With two under way, the first could bounce off a
taker that has left and pass to the instance that has just taken the second, which breaks their order.
A single correlation key is therefore limited to one message for each round trip.
