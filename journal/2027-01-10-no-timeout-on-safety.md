# No timeout on safety

2027-01-10. Status: current.

## The problem

Three known bugs lost or doubled something, or answered wrongly, and had one cause. A shard waited for word from another, gave up after a time, and went on as if that word had been "nothing".

| Bug | The timeout | What the silent shard may have had |
|---|---|---|
| [timer-passes-requested-signal](bugs/2027-01-09-timer-passes-requested-signal.md) | 1 s | An acknowledged signal for a late wait. |
| [parent-incident-lags-outage](bugs/2027-01-09-parent-incident-lags-outage.md) | 4 s | A reader of the parent's `hasIncident`. |
| [accepted-loss-doubles-message](bugs/2027-01-09-accepted-loss-doubles-message.md) | 30 s | The only record that a message was delivered. |

Each entry had a proof that safety and time conflict there. But [the guarantees](../docs/guarantees.md#when-two-promises-conflict) say that time then gives way, and each time the code had chosen the opposite.

## The options

| Option | Verdict |
|---|---|
| A longer timeout, or one that a living shard prolongs | It was built for the third bug, after 30 s had proved too short for 200,000 instances on each of six nodes, with 15 doubles. It narrows the bug, and a shard that is down still outlasts it. |
| Go on, and say so in the journal | A message wait does this, and can, because the message stays owed to the next wait. A signal cannot be given to a later wait, and a note takes back neither a double nor a wrong read. |
| Tell the other shard beforehand | A late wait's name may be computed from the input that is late. A parent's read would have to ask every child's shard. Both make ordinary requests depend on more shards. |
| **Wait without a limit** | Chosen. It had been tried twice and taken back: until 59772396 for the parent, and in b69aaa46 for the loss. Both times a test that demanded the timeout was allowed to decide. |

## The rules

1. No timer or cancellation passes a late signal wait that has had no answer. To suspend the instance and then cancel it is the way out.
2. The reply to a request that changes a spread child's `hasIncident` waits until the parent has the report. The request takes effect at once.
3. After an accepted loss, the losing shard holds doubtful messages until every shard has reported. Each leader's report for a survey says how far it is, so `millrace status` and `millrace recover` name the shards that are awaited.

The first version added 32 lines of product code and removed 68, with the keep-alives and the list of silent parents. Each bug is now a delay, with a proof and a test that is expected to fail:
[timer-waits-for-signal-shard](bugs/2027-01-10-timer-waits-for-signal-shard.md), [child-incident-waits-for-parent](bugs/2027-01-10-child-incident-waits-for-parent.md) and [accepted-loss-holds-messages](bugs/2027-01-09-slow-recall-doubles-message.md#the-proof-for-the-rest).

## What went wrong on the way

- **A timeout also ends deadlocks that nobody knows of.** Without the 30 s, [5,000 held waits kept the report that would release them from being sent](bugs/2027-01-10-held-waits-starve-repair.md). The first fix for that changed nothing.
- **The way out hung** once a suspension no longer released pending waits. A suspended instance's cancellation now passes them.
- **The first rule spread too far.** A throw makes the rest of its run late, so a deadline waited for the shard of an unrelated signal. While a reply waits for the run, only the thrown names block.
- **The tests had a switch in the product.** A loss without a deadline let messages race the repair, which about 20 tests relied on and no cluster could do. The switch is gone. Three of those tests had to end the repair before they publish.
- **A test passed for the wrong reason.** The first bug's test used a suspension as its delay, so it flipped when suspensions stopped delaying, although the bug was still there.

## The checkers

No model of `millrace verify`, and none of the steady load of `e2e/promisecheck`, has a timer pending beside a late signal wait. So their rule of 5 s keeps no exception, and would catch a timer that waits for any other reason.
The story `unanswered` has that shape. It wants the deadline after the wait's answer, and excuses its lateness only while the signal's shard has no majority or a link is cut.
