# An attempt that the Go client had given up renewed its message

**Found by** [an independent check](../runs/2027-01-10-check-of-lanes-and-labels.md), on three real nodes that were paused in turn for 0.3 to 1 s.

**How it showed.** One call of `Publish` was acknowledged, with a time to live of 0 or 100 ms. An instance that was started after that had ended took the message, in 38 of 1,145 cases. It did in none of 1,146 without the pauses.

**Cause.** Since [steering](../2027-01-10-steering.md), the client repeats a silent node's call through another after 0.1 s. The first attempt arrives when the pause ends. To the shard it is a repeat, and a repeat renews a message that has expired.
The client of `a46fcb10` failed in none of 1,449 cases. The other stories of that check held, because a late copy of any other write only gets the first answer.

**Fix.** The client breaks off no attempt that would do harm by coming late. So a publication waits for its timeout if its time to live is shorter than that, as all did in `a46fcb10`. None of 1,143 cases failed afterwards.
Such a publication can wait for a paused node for 10 s. Those with a longer time to live, or with `NoRenewal`, are still repeated at once.

**What is open.** An attempt that is held beyond both the timeout and the time to live does the same, with any client. With pauses of 11 s, that befell 5 of 1,450 messages, and 87 of 1,447 on `a46fcb10`.

| Option | Verdict |
|---|---|
| No attempt of a call renews the message, unless the caller gave the id | No. After an ordinary failover, a call would return a message that has already expired. |
| Attempts carry a number of their call and their place in it, and the message keeps the highest | It would close the gap for the Go client alone. It changes the record and the rules, and was not built. |

**Tests.** `TestCallsThatAreUnsafeToRepeatWaitForASilentNode` in `client` fails without the fix. `TestAPublicationThatOutlastsItsTimeoutReachesNoLaterWait` shows what is open, and is expected to fail.
