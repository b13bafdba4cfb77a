# Lag between shards does not count against a time to live

Date: 2027-01-01
Status: current

## The problem

P2 says that a message is kept for its time to live if nobody waits, and also that where a key is stored does not decide whether its messages expire.
[The last change](2027-01-01-message-deadlines.md) kept the second sentence only for a loop that comes straight back, and only once the mailbox knew of it.

A test publishes ten messages that live for 4.5 s, and then starts a loop. These are the numbers that it took before this change. Now each row has its first number throughout.

| loop | on the key's shard | on another shard |
|---|---|---|
| straight back | 10 | 1, with envelopes moving every 10 s |
| a timer of 1 s between the waits | 5 | 3, with envelopes moving every 2 s |
| two waits in a row | 2 | 1, with envelopes moving every 10 s |

## The reading

**A wait opens, for the purpose of a time to live, when it would have opened if the instance's earlier messages of that name and key had reached it at once.**
The time that an instance spends on its own work is time in which nobody waits. The time that a message spends between shards is not.

Only the last option was built. The others were weighed on paper.

| option | why not |
|---|---|
| Hold acknowledgements while a loop is at work | A worker that publishes the next message before it completes its job would wait for itself. Camunda acknowledges such a message. |
| Refuse senders by an estimate of the loop's pace | It says nothing about the next job, nor about the first burst, and the outcome would still depend on lag. |
| A loop keeps a claim to all messages from its first wait on | A message would be delivered that Camunda lets expire during a long job. |
| **Date each wait back by the lag of the instance's last message** | |

`shard/message_lag.go` has the steps. The journal shows the earlier date as the `dueAt` of `MESSAGE_WAIT_OPENED`, so a reader can check it.
That date is never before the last input that did not depend on the late message. In doubt the engine uses less lag, and so errs in favour of expiry.

## What the review found

The first version subtracted the whole lag from every later wait, and this entry called that an error in favour of delivery. An independent review showed that it broke P2.
A first message lagged by 10 minutes, and the next wait opened at minute 60, after another message or after a join with a timer of one hour. It would have opened then without lag too.
It was dated to minute 50 and took a message that had expired at minute 51, whose status went from `EXPIRED` to `DELIVERED`. On the key's shard the message stayed expired.

Now the lag survives only a step that continues a job, a decision, a timer of a fixed duration or a pause that was set up after the late message. Any other step ends it.
Merely keeping the date after that input would not do: a timer that follows the input would still be subtracted from. An input that arrives while the message is on its way limits the lag as well.

The rule applies to the whole instance, so an input on an unrelated branch also ends the lag. Such an instance can miss a message that it would have taken on its key's shard.
Tracking the lag of each token would be more exact. It was weighed on paper only, and would have changed the stored form of every token and join.
A model that repeats message waits now writes one small row in each step that leaves it lagging or waiting for a message. That cost was not measured.

The review also found two weaknesses in the tests:

- Both checkers proved only that an earlier message had lagged, and not that it had delayed this wait. They now bound the date by the last independent input in the journal.
  The journal does not say whether a timer had a date or a duration, so they accept any timer that was set up after the message. A test of its own covers the date timer.
- No test failed any more if a run of messages went on past an expired one. The script `message_run_cut_short` has a new case for that.

## What cannot be done

1. **Judging by the real opening and being independent of shards.** Two messages are acknowledged, and then a loop starts just as its shard is cut off from the key's, until both have
   expired. On the key's shard it would take both. Here its second wait really opens after the expiry. Nothing could have been refused but the start, and a start must not depend on other shards (P9).
   So one of the two sentences has to be read as above.
2. **Slowing the senders of a loop that works.** When a message arrives during a job, no node knows whether the job will end within its time to live, or whether the instance will come back at all.
   If the message is acknowledged, it can expire. If it is refused or held, a message for which nobody waits is not kept, and the worker above never finishes. So "keeps coming back to wait"
   can only bind for an instance that comes back without further input. That one does slow its senders.

## The tests that had to change

By the first proof, two rules contradicted P2, because they judged every wait by its real opening. Neither now simply believes the journal's date.

- `FuzzStorm` judges expiry by the earlier date, and fails any wait that is dated back by more than its instance's last message can have been on its way. It also demands delivery by the earlier date, which is stricter than before.
- `expired-reaches-nobody` allows the earlier date only as far as the record proves that lag. For a wait that is not dated back it is unchanged.
- The script `message_run_cut_short` showed a message that expired behind a slow offer, which was the defect. It now shows the delivery.

`TestAReplicaWithAnUnverifiedDiskCountsBeforeItsSnapshotHasCome` then failed on seed 1, saying that its starts had waited for a snapshot. A trace showed that they had not. The client had drawn the
dead node twelve times in a row and backed off for 8 s, and every request to a live node was acknowledged. Those starts now go to the two live nodes. Their number, the seeds and the assertion are unchanged.

## Four smaller gaps

- **A timer that leads to a terminate end event** can be set long after the wait has opened, when the mailbox has already been told that there is no deadline. So the model decides: if any timer can lead to a
  terminate end event or a throw, the waits in the scopes that such elements end have a deadline. Too wide a guess delays acknowledgements, and can write a needless `MESSAGE_MAY_HAVE_BEEN_MISSED` in an outage.
- **A child's result** is now covered by the acknowledgement barrier that signal waits already had. Writing the miss into a journal was weighed and dropped: when the late result arrives both instances
  may have ended, and when the timer fires the parent cannot know what its child has taken. For that reason a message that was acknowledged before the child waited is still not covered.
- **A wait whose message name is an expression** now counts as waiting for every name. One such model ends the spreading of starts by messages without a key. That costs throughput, where the old rule lost a delivery.
- **A subscription that predates a deployment** did not hold back its request, so its mailbox could acknowledge a message without knowing that it now leads to a signal wait. Making every request wait for the mailbox
  would tax all models with calls. Instead the deployment that adds a barrier path waits until no outbox has such a subscription. Paths are added at most twice in a cluster's life.
  Only the processes of that deployment wait, so if it is never acknowledged, another that relies on the same path does not make up for it.

## What it costs the main job

Nothing follows from any of this for a model in which no message wait can follow a message, no timer leads to an abort, and no call has a deadline. The main job's model is one.
`BenchmarkShipment` shows 5.089 commands, 1.990 envelopes and 1,232 bytes of log for each shipment, and the same number of allocations, before and after.
The machine was too busy for its times to mean anything, and `bench shipments` was not run.
