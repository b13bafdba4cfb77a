# Dating message waits back by the lag between shards

Date: 2027-01-01
Status: rejected. The design was built and removed, and [a later entry](2027-01-01-message-takers.md) takes the problem up. [Four smaller fixes](#four-fixes-that-stay) that came with it are current.

## The problem

P2 says that a message is kept for its time to live if nobody waits, and also that where a key is stored does not decide whether its messages expire.
[The last change](2027-01-01-message-deadlines.md) kept the second sentence only for a loop that comes straight back, and only once the mailbox knows of it.

A test published ten messages that live for 4.5 s, and then started a loop. The table shows how many messages the loop took without the design, which is how the engine behaves now.
With the design, each row had its first number in both columns.

| loop | on the key's shard | on another shard |
|---|---|---|
| straight back | 10 | 1, with envelopes moving every 10 s |
| a timer of 1 s between the waits | 5 | 3, with envelopes moving every 2 s |
| two waits in a row | 2 | 1, with envelopes moving every 10 s |

## The options

Only the last option was built. The others were weighed on paper.

| option | why not |
|---|---|
| Hold acknowledgements while a loop is at work | A worker that publishes the next message before it completes its job would wait for itself. Camunda acknowledges such a message. |
| Refuse senders by an estimate of the loop's pace | It says nothing about the next job, nor about the first burst, and the outcome would still depend on lag. |
| A loop keeps a claim to all messages from its first wait on | A message would be delivered that Camunda lets expire during a long job. |
| Date each wait back by the lag of the instance's last message | It delivered messages that had expired, as described below. |

In that design, a wait counted as opened when it would have opened if the instance's earlier messages of that name and key had reached it at once.
Each instance recorded how long its last message had been on its way, and subtracted that lag from the opening time of its next wait.

## What two reviews found

Two independent reviews each found a case in which a message was delivered after its status had read `EXPIRED`. Without the design, the engine does that only for a wait that really opened in time, and of which the key's shard hears late.
In both cases the first message was published at minute 0 and reached the instance at minute 10.

1. **Another input decided when the wait opened.** The next wait opened at minute 60, after another message or after a join with a timer of one hour, and would have opened then without lag too.
   It was dated to minute 50 and took a message that had expired at minute 51. The design was then changed so that any input which did not depend on the late message ended the lag.
2. **The opening was dated back, but the deadline was not.** The model waits for a message, then for a timer of 5 minutes, and then for a second message with a boundary timer of 1 minute.
   An event-based gateway has the same effect. Without lag, the second wait is open from minute 5 to minute 6. With lag, it is open from minute 15 to minute 16. Dated back, it claimed messages
   from minute 5 to minute 16. So it took a message that was published at minute 12 and lived for 1 s, although nobody waited at that time on either timeline.

The rules on expiry in `FuzzStorm` and in `expired-reaches-nobody` had been loosened to allow for the earlier date, and they accepted both cases.

## Why it was removed

The complete design, with its tests and the repair of the first case, is in commit `45c3840`. It starts at `internal/shard/message_lag.go`.

Without the design, a loop can miss a message, and the message's status says truthfully that it expired. With the design, a sender could read `EXPIRED`, act on that, and have the message delivered afterwards, which is worse.
Repairing the first case did not prevent the second, and the loosened checks could not show that there was no third. The design also needed a new reading of P2, and still lost messages
when an instance had an unrelated input. The contract and both rules on expiry are again exactly as they were.

## What a next attempt must handle

- **A status of `EXPIRED` must be final,** unless the sender renews the message. A check should test that directly, from what clients have read, and without trusting a date that the engine supplies.
- **Both ends of a wait must be on the same timeline.** If the opening moves, so must every deadline that can close the wait, including those of enclosing scopes and of callers.
- **Inputs that do not depend on the late message must not move.** Examples are other messages, signals, date timers, and joins with other branches. Tracking the lag of each token would be more exact than
  tracking that of the instance, but would change the stored form of every token and join.
- **A wait cannot be judged by its real opening and also be independent of shards.** Suppose that two messages are acknowledged, and that a loop starts just as its shard is cut off from the key's until both have expired.
  On the key's shard it would take both, but here its second wait really opens after the expiry. Only the start could have been refused, and a start must not depend on other shards (P9).
- **No node knows whether a job will end within a message's time to live.** If the message is acknowledged, it can expire. If it is refused or held, a message for which nobody waits is not kept.
- **A wait that something else closes and opens again,** such as a signal on its boundary, is judged by its new opening. The design did not cover this case, which was found by reading the code.

## Four fixes that stay

- **A timer that leads to a terminate end event** can be set long after the wait has opened, when the mailbox has already been told that there is no deadline. So the model decides: if any timer can lead to a
  terminate end event or a throw, the waits in the scopes that such elements end have a deadline. Too wide a guess delays acknowledgements, and can write a needless `MESSAGE_MAY_HAVE_BEEN_MISSED` in an outage.
- **A child's result** is now covered by the acknowledgement barrier that signal waits already had. Writing the miss into a journal was weighed and dropped: when the late result arrives both instances
  may have ended, and when the timer fires the parent cannot know what its child has taken. For that reason a message that was acknowledged before the child waited was not covered until [such children stayed with their parents](2027-01-01-message-takers.md#a-deadline-on-a-call).
- **A wait whose message name is an expression** now counts as waiting for every name. One such model ends the spreading of starts by messages without a key. That costs throughput, where the old rule lost a delivery.
- **A subscription that predates a deployment** did not hold back its request, so its mailbox could acknowledge a message without knowing that it now leads to a signal wait. Making every request wait for the mailbox
  would tax all models with calls. Instead the deployment that adds a barrier path waits until no outbox has such a subscription. Paths are added at most twice in a cluster's life.
  Only the processes of that deployment wait, so if it is never acknowledged, another that relies on the same path does not make up for it.

## A test that was corrected

While the design was in place, `TestAReplicaWithAnUnverifiedDiskCountsBeforeItsSnapshotHasCome` failed on seed 1, saying that its starts had waited for a snapshot. A trace showed that they had not. The client had drawn the
dead node twelve times in a row and backed off for 8 s, and every request to a live node was acknowledged. Those starts now go to the two live nodes. Their number, the seeds and the assertion are unchanged.
An independent review accepted this change, and it stays.
