# When a published message may be acknowledged

Date: 2027-01-01
Status: current

## The problem

A publication was acknowledged as soon as the shard of its correlation key had stored it. Three defects followed, each reproduced on real nodes.

1. With the key's shard and the instance's cut off from each other, a boundary timer beat a message that had been acknowledged 20 s
   earlier, 59 times in 184.
2. A mailbox offered one message for each round trip. Of 6,000 messages sent at 600 a second to an instance that only loops, 2,755 expired.
3. The repeat of a message that had expired was acknowledged, and never delivered.

## Deadlines

Only the last option was built. The others were weighed on paper.

| option | why not |
|---|---|
| The timer asks the key's shard before it fires | It would fire late during an outage of another shard, which breaks P5. |
| Every publication waits for its taker | The main job's message would cost three commits instead of one. |
| The mailbox mails each wait that nothing is owed to it | One more mail for each wait, and a scan of the queue whenever the lane becomes clear. |
| **The publication waits only if a wait has a deadline, and the confirmation of the wait's own news is its answer** | |

The last needs no new row and no new mail. The mailbox withholds the confirmation while an acknowledged message may be owed to the wait, so news that is
still in the outbox at the deadline means "no answer". That covers a message which was buffered before the wait opened, and one which is on offer to another
instance that has left. `shard/acknowledgement.go` has the steps.

## A busy key

Several offers under way at once can break the order: the first bounces off a wait that has closed, and passes to the instance that has taken the second. It
would also need waits that do not exist yet. So there is still one offer at a time, and it carries a run of up to 512 messages, of which the instance takes as many as
it comes back for (`shard/offers.go`). On three nodes sharing five cores, the 6,000 messages were all delivered, at 599 a second.

Speed alone does not keep the promise, because during a partition the loop's next wait opens late. We considered dating that wait back to when it would have
opened had the key been local. P2 judges the time to live against the moment that the wait opened, so we did not. Instead a message that queues behind an offer to a loop is not
acknowledged until it is taken, and does not expire meanwhile. The price is a 504 for such a message while the instance's shard is out of reach.

## Renewal

Extending the expiry in place would break the binary search over expired letters, and the cursors that have passed it. Moving the letter to the end would reorder it for a wait that
opened in time and is heard of late. So a renewed message has two letters, its first and its latest. Its key no longer says where it stands, so a wait that stays open
now recognises a repeated offer by position.

The simulation later found a message that was renewed although an instance had taken it, because the answer to its offer was still on its way. It then reached a second process, whose wait had opened too late.
Such a repeat now waits for that answer, so it is unknown while the taker's shard is down. The alternative was to acknowledge it at once and renew the message later, if the offer was declined.
A message that was sent after that acknowledgement could then have overtaken it.

## Messages without a correlation key

One whose name started a process never reached a wait for the empty key, since it stayed on the shard of its id so that the starts would spread. Each shard's table of
start events now also says whether any deployed model catches the name, and such a message goes to the shard of the empty key. A deployment that adds such a catch waits for
all shards, like one that adds a start event. Catches whose name is an expression are not counted, because one of them would end the spreading for every name.

## What it costs the main job

`BenchmarkShipment` in `shard` shows 5.1 commands and 2 mails for each shipment, as before, and 1,234 bytes of log against 1,232. Allocations rose by 0.8% and allocated bytes by 4.7%.
It took 44.1 and 44.0 µs for a shipment, against 50.5, 43.0 and 41.7 before, on a shared machine, so any difference in time is within the noise. `bench shipments` was not run.

## What went wrong

News that a mailbox on the same shard did not confirm goes to the outbox. The wait's closing then went past the outbox, so the old news queued the wait again on each
sending, and was never confirmed. `FuzzStorm` found it as a hang, in 2 of 12 seeds. The answer for a closed wait now deletes such news.

The rules of `FuzzStorm` for order and expiry had to follow the contract. A renewed message may come after younger ones, and a message does not expire while its
acknowledgement is held. For all other messages they are unchanged. Its messages without a key are now referred, since its models catch their name, so it follows referrals.

## What is left

[A later entry](2027-01-01-message-lag.md) takes these up, and [another](2027-01-01-message-takers.md) settles them. The first also reverses one choice above: catches whose name is an expression are now counted.

- A loop with a job between its waits sets its own pace, and nothing slows its senders. Refusing them would need an estimate of that pace.
- Messages that were acknowledged before the mailbox heard of a loop's first wait can expire during an outage, all but the first.
- A child that takes its message in time can still lose the race to its parent's timer, if its result is held up.
