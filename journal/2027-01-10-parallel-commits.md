# Parallel commits

Date: 2027-01-10
Status: proposed

**A publication's two commits cannot be overlapped without giving something up.** Two designs lose and double nothing in an exhaustive model, but one weakens P9 and the other P5.
A job's result can be overlapped safely, at a small cost to P9. We propose to build neither design for publications. Nothing here is in the engine, and the model has had no independent check yet.

## Problem

A publication commits at its mailbox and then at its taker. A job's result commits at its instance and then at the mailbox of the next wait. With [the shortcut](2027-01-08-three-crossings.md),
each costs three crossings of the mesh and two commits in a row. These figures are from two-core machines at 1,000 shipments a second each. Designs took turns of a few seconds on the same machines, so none is a score.

| ms | 12 nodes | 48 | 400 |
|---|---|---|---|
| One crossing | 5 | 10 | 23 |
| One batch, commit and apply | 15 | 15 | 21 |
| A publication's median and usual p99 | 46, 72 | 63, 132 | 115, 322 |
| The same with parallel commits, imitated | 37, 68 | 51, 126 | 98, 242 |
| The same with a reply after the first commit, which breaks P1 | 30, 74 | 40, 97 | 69, 193 |

The imitation sent a dummy command to a random shard for the timing, and the real envelope after it. It showed the gain, and nothing about safety.

## Why a publication must give something up

To overlap the commits, the instance's shard must commit before it knows whether the mailbox has. Let the mailbox's shard then become unreachable, and let a timer of that wait fall due.
In one run the mailbox has committed, and the client has its acknowledgement. In another the entry is lost. The instance sees the same in both, and has three choices.

| The instance | What follows |
|---|---|
| takes the message | In the second run it moves on by a publication that is not committed. The contract allows that, if the outcome is unknown. This is the design with *grants*. |
| fires the timer | In the first run a deadline overtakes an acknowledged message, against P2. |
| waits for the mailbox | The timer is late, against P5. This is the design with *notices*. |

The first choice has a second dilemma. A deposed leader offers an id with one content, while the new leader stores that id with another. If a wait of another process gets the stored one, one id
takes effect with two contents, against P1. If it gets nothing until the first instance has said what it took, it needs that instance's shard, against P9.

## Publications with grants

The instance's commit decides, and the mailbox follows its journal. Any case that is not named takes today's path.

1. A mailbox that remembers no message or id, and has one subscription and no start event, commits a *grant* to that wait, with a reserved message key. The grant is a row, so splits and backups keep it.
2. A leader that sees the grant and no message logs a publication as usual, and offers it at once. If that entry is lost or finds no room, the outcome is unknown, and never a refusal.
3. The wait takes one message, if it is open, its family is at rest and the run settles in that commit. After the commit its leader says "taken" to the caller's node, for exactly that id and content.
4. The mailbox says "logged" if the grant still stands, the id has that content, and **the holder is still the only subscription**. The node acknowledges when it has both.
5. While the grant stands, the mailbox offers nothing to any other wait, and **gives no ordinary reply, not even a 422**.
6. The update that closes the wait carries what it took early, and ends the grant. The mailbox inserts that message if it is missing. **That message gets the reserved key, and its content replaces any other under its id.** The replaced call gets 422.

## Publications with notices

The mailbox's commit decides, as it does today. There is no grant, no reserved key and no repair, and every refusal stays final.

1. The leader that admits a publication sends the mailbox's only wait a *notice*, without the message.
2. The instance commits that the wait is in doubt, and its leader says "noted". Requests, reads and timers queue until the wait has taken an ordinary offer, or has heard that nothing came.
3. The mailbox says "logged" if this message is the one on offer to that wait, no other wait is subscribed, and **it has never told that wait that nothing came**. The node acknowledges when it has both.

The instance may say "noted" only if its model shows that the message leads to nothing on another shard, since an acknowledgement promises that the consequences are in place.
A read just after the acknowledgement waits for the real offer, and the instance's shard has one more command for each publication.

## Results

1. If the model leads unconditionally to one wait whose key is a plain variable, the leader that admits the result sends a *provisional* subscription. **The wait's name includes its correlation key.**
2. The mailbox logs it, **unless that wait is confirmed already**, and tells the caller's node if nothing is owed. It offers messages to it as to any other, and asks about one that stays provisional.
3. An instance without that wait declines, and stores this with the job. **Its answer to the mailbox's question is such a decline too.** A decline **removes only a provisional subscription**.
4. The reply to the result names the wait, unless a decline is stored **or the result is a repeat**. The node acknowledges if both name the same wait. The family stays unconfirmed until the ordinary receipt.

No journal and no status depends on an uncommitted result. But a refused result can leave a provisional subscription, and a publication to that key then needs the instance's shard until it has declined.
A wait that has just closed costs the same today. This one never existed, so P9 would need a sentence for it.

## The counter-examples

The rules in bold are those that the first draft lacked or left open. We found them while writing the model. The search then gave each of these runs with the rule taken out, and none with all rules in place.

| Without the rule | The shortest run |
|---|---|
| Only one subscription | A wait of another process subscribes after the grant. The call is acknowledged while that wait lacks the message, so a cancellation can overtake it. |
| No 422 under a grant | One content is stored, and another is offered early under the same id. The second is refused, although the instance has taken it. |
| No ordinary reply under a grant | A second message is acknowledged as buffered before the open wait has taken anything. |
| The journal's content wins | As for the 422, and the mailbox then has one content for good while the journal has the other. |
| The taken message gets the key | One message is logged first and another is taken early. Both are acknowledged with the reserved key. |
| No "logged" after "nothing came" | The wait notes, asks and leaves its doubt. The mailbox then commits, and the node has both halves. |
| The name includes the key | Two results have different keys. The second is accepted, and its wait takes a message from the mailbox of the first. |
| The question's answer is stored | The mailbox asks before the result commits, and drops the subscription. The result and a message are both acknowledged, and the wait lacks the message. |
| A decline spares a confirmed wait | A decline arrives after the ordinary update, and the open wait is forgotten for good. A late provisional copy that replaces the confirmed one does the same. |

The rule about repeats is by argument alone: the job's row has gone by then, and its decline with it.

Two guesses of the draft were wrong. It held that P9 stands, because any publication already waits for the holder's shard. But the request that *opens another process's wait* does not do so today.
It also held that a reused id is judged against the first content. No shard knows which was first, so it must be the one in the journal.

## The model

`internal/testing/models/commits` searches every state breadth first, and prints a shortest run for each broken promise under `-v`. It checks that what is acknowledged is stored, has one key and has reached every acknowledged wait.
It also checks that nothing is taken twice or with two contents, that nothing refused takes effect, and that mailbox and journal come to agree.

Publications have one mailbox and two waits, of one process or of two, which may be cancelled. Calls are repeats, reuse an id, or are different messages. Results have one job, one message and two keys.
Every entry may be lost, and what is sent early may come late, often or never. A fault is a change of leader, a split or a restore. After the first two, a deposed leader goes on sending.

| Search | Faults | States by default | With `-deep` | An instance moves only by committed entries | No other process is held up |
|---|---|---|---|---|---|
| Today's protocol | 2 | 29,792 | 308,462 | holds | holds |
| Grants | 2 | 749,816 | 26,506,360 | **broken in 4 steps** | **broken in 4 steps** |
| Grants that bar only their own process, with no reused id | 2 | 297,640 | 4,133,180 | broken by the same run | holds |
| Notices, with timers that wait | 1 | 223,872 | 7,271,962 | holds | not checked |
| Results | 2 | 29,725 | 242,391 | holds | **a publication is, in 4 steps** |

The counts are sums over the sets of calls. There are two publications or three results by default, and one more with `-deep`. The default takes 6 s of processor time, and `-deep` about 200 s, in under 3 GB.
It catches 27 planted mistakes, each by the promise that it breaks: 15 with grants, 3 with notices and 9 with results. `TestWhatTheProtocolGivesUp` keeps the runs of the broken cells, and that of a timer which does not wait.

### What it leaves out

- It has no time: no expiry, dedup window or stamp. It checks no liveness, apart from states that are wrong for good.
- Raft is assumed. An ordinary envelope is delivered in one step, so today's protocol is taken to deal with its own late copies.
- A wait takes one message, so the order of a loop's messages is not checked. Nor are offers of several messages, start events, busy families, suspension or migration.
- The two halves are searched apart. A provisional subscription must get no grant and no notice, and that is not checked.
- A split is a deposed leader whose entries cannot commit. Only the mailbox of a publication, and only the instance of a result, has such faults; the other shard just loses entries.
- A restore is to a consistent cut, which needs early messages to carry the backup number as every frame does. An accepted loss, which sets back one shard alone, is not modelled.
- Reads of a message's status are not modelled for publications. Under a grant they would have to wait, since content and key can still change.

## The cluster's time

This section is argued, and not checked. A leader stamps an entry with its upper bound of [the one time](2027-01-10-one-time.md), and applies it once its lower bound has passed that.

- **Each half is sent on applying,** so each has had its commit wait. A request that follows the acknowledgement is later than both stamps on any shard. The two waits overlap where they now add up.
- **A batch has no stamp before it is formed,** and today an offer carries the time at which its message was stored. An early offer must therefore leave when its batch is proposed, which forfeits the overlap of the batch interval.
- **That stamp may still lie in the future.** With grants, the instance's leader must stamp no lower and wait that out, or a journal would show a message before it was stored. A lost message is inserted with the offer's stamp. Notices need neither rule.
- **A provisional subscription does not know when its wait opens,** and a time to live is judged against that moment. It must carry the leader's lower bound, and "nothing is owed" must count every message that was alive since then.
  The instance must pass over a message that expired before the true opening, without giving up its subscription. This needs a model with clocks before it is built.

## What it should gain

At most one batch and commit is saved. The imitation gained 9, 12 and 17 ms of a publication's median on 12, 48 and 400 nodes, for 36 KB a shipment on 400 instead of 33. Its traffic was that of notices.
The median on 400 went from 2.5 to 2.6 times that on 12, so **this does not make the cluster flatter**. It helps the score only where latency is the limit.

Results alone would gain little, because publications then set the p99. Grants only for publications without a `messageId` might keep every clause of the contract, since such an id is never reused.
The third search supports that, though it does not mix them with publications that reuse an id.
But the main job gives its publications ids, as any careful client does. So the other ways to save a crossing or a hop should come first.

## The files that it would touch

| Part | Files |
|---|---|
| Sending at admission, and the two halves | `shardhost/shortcuts.go` and `outbox_sender.go`; a hook in `raft/replica/leader.go` |
| Joining the halves, and never refusing after an early offer | `transport/router/router.go`, `answers.go` and `shortcuts.go` |
| Replies that wait for a grant | `shard/outbox/reply_barrier.go` and `shardhost/held_replies.go` |
| The mailbox | `shard/messages/correlation_buffer.go`, `subscription.go`, `offer.go` and `buffer.go` |
| The instance | `shard/messages/wait.go` and `taking.go`, `shard/calltrees/queue.go`, `shard/jobs/jobs.go` and `shardhost/reads.go` |
| Accepted losses | `shard/messages/loss.go`, `lost_deliveries.go` and `lost_takings.go` |
| Formats, under a new cluster version | `message.proto`, `shard.proto` and `wire.proto` |
