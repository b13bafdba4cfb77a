# Five upgraded clusters that ended differently

2027-01-10, at 5f38c4ad. [The check of the suspension](2027-01-10-check-of-suspension.md#upgraded-clusters) could not explain five of 2,000 clusters that `a46fcb10` had stored with suspended instances.

**Verdict.** None of them loses or doubles an acknowledged input, and the engine is unchanged. All of this ran in the shard's harness, and not on real nodes.

## Method

The clusters were made as [the decision's entry](../2027-01-10-suspension-without-a-queue.md#old-instances) says. The skews were set to zero by `oneOf[int64](d.weather, 0, 0, 0, 0)`, which keeps the random draws.
Then 51 differed, where the check had counted 48, and the five were among them. Three controls each removed one suspected cause:

- **Resumed first.** `a46fcb10` resumes its instances before the envelopes under way arrive. So it shows what that release does with those inputs when nothing is suspended.
- **Delivered first.** `a46fcb10` delivers all envelopes and does its due work before the cluster is stored.
- **From the firing.** This build's `State.DueSince` returns the present cause, as if a timer counted from its firing.

## The five

Times are the harness's milliseconds. In the first four a shard was cut off, so a request was still unanswered when the cluster was stored.

| Seed | What differs | Cause | Proof |
|---|---|---|---|
| 148 | The wait behind a message does not get a signal. | The message, of 17, and the signal, of 130, were both unanswered, so either order is right. `a46fcb10` took the message at the resumption, and dated its wait back. Now the instance takes it on arrival. Its reply waits for the new wait, which therefore counts from its opening. | Resumed first, `a46fcb10` ends as this build does. |
| 1408 | The same. | The message, of 40, was unanswered. The signal was acknowledged at 85, when nobody had been told that the wait was open. | Resumed first, that instance ends as in this build. A second instance then misses a signal in `a46fcb10`, which it gets in both other runs. |
| 1564 | A child is terminated without taking a signal. | One unanswered signal was for the child and for its suspended parent, which it makes end the call. The parent is older, and now takes it first. In `a46fcb10` the child got ahead while the parent queued it. | Resumed first, `a46fcb10` ends as this build does. |
| 1896 | A suspended instance takes a message. | The unanswered message was on offer to it. In `a46fcb10` it passed to a younger instance of the same process. In both builds that process takes it once. | Resumed first, `a46fcb10` ends as this build does. |
| 1572 | A child takes a message, and its parent completes. | A timer that was overdue since a resumption at 1,061 fired at 1,068. A message without a time to live had come at 1,067. The wait behind the timer now gets it, and in `a46fcb10` nobody did. | From the firing, this build ends as `a46fcb10` does. |

All five also agree when delivered first. So an acknowledged message does lead to a wait that gets the later signals.
We first suspected that the thaw drops the time of a stored offer. It does not: 148 and 1408 are what `a46fcb10` does for any instance that is not suspended.

## The other 46

| Clusters | Why | Shown by |
|---|---|---|
| 16 | A message goes to the inbox instead of lapsing. | symptoms |
| 9 | A step is held. | symptoms |
| 9 | A child's end is held, and a wait behind it opens at the resumption. | their journals |
| 7 | Another instance takes a shared message. | symptoms |
| 3 | A wait behind a timer gets a signal since its due time (1068, 1770 and 1848). | They agree from the firing. |
| 1 | A child takes a queued signal before it is terminated, where that used to lapse (1176). | its journal |
| 1 | A random number. | symptoms |

In none of the 51 does a process take a message or a job's result twice. In six, some process takes a message only in `a46fcb10`. In 146 and 1346 the wait is behind a held step, and in 174 the parent takes the message first and ends the call.
In 574 and 1164 another instance takes an earlier message, so the former taker never comes to its wait. In 574 and 1216 an instance stays active behind a held step, which seems to keep a buffered message from starting the next. Those had no control.
