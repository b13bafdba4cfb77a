# In an overload, accepted starts can wait many seconds for their spread children

**How it showed.** In `bench overload-mixed`, accepted starts had a p99 of 6 to 13 s, while refusals were prompt. Timed by kind of model, only the parents of spread calls were slow: 13 s at p99, against at most 0.7 s for the other seven kinds.

**Cause.** The reply to a start waits for its spread children. A child was admitted like a client's start of the called process, so it competed with that one's clients, and each refusal postponed its whole topic for 0.5 s.
The parent's process paid nothing for its children. It looked light, was hardly ever refused, and its outbox grew for as long as the overload lasted. A flood of parents also got the called process's own clients refused.

**Fix.** The receiving shard charges a call to the process that makes it, and queues it apart from the called process's starts (`flow/admission.go`). Calls may overdraw the bucket by a second's worth, which the caller's new starts must wait out.
For a second after it has postponed a call, the shard refuses the caller's starts outright. A called process whose timers are late still gets no child. No row and no message has changed.

The simulation offers parents of six children, each with a script of 10 ms, for 8 s. A request times out after 7 s.

| Longest wait of an accepted parent | 2 parents and 400 direct starts of the child a second | 100 parents and 4 direct starts |
|---|---|---|
| Before, one seed | 1.1 s | Most timed out, and 28 of 32 direct starts were refused. |
| The fix, but calls are also refused whenever the log is congested, three seeds | 0.3 to 1.0 s, and two parents were refused in one seed | 2.4 to 5.2 s |
| **The fix**, six seeds | 0.3 to 0.5 s | 1.7 to 5.7 s, and no direct start was refused |

A direct start was at first still refused in one seed. The queue of calls had just emptied, so the floor fell while the log was congested. Calls in the log now count as a backlog.

On real processes, the builds took turns at `overload-mixed --rate 15000 --duration 15s --residents 1000`, on three nodes of a shared machine with two to four times as much work as cores.
Neither came back within its limits there, and the runs were cut off after 45 s, before their check.

| Two runs each | p99 of accepted starts | Timed out | Accepted |
|---|---|---|---|
| Before | 14.3 and 16.2 s | 2,108 and 1,899 | 64,000 and 48,000 |
| **The fix** | 1.0 and 0.9 s | none | 77,000 and 92,000 |

One earlier pair, at 21,000 a second and with a first version of the fix, went the other way in goodput (5,800 a second before, 4,500 after) and in recovery (5 s and 20 s). Other work on the machine varied.

**The second fix.** That refusal was local to the shard that postpones, and fell on the model that has the multi-instance. So a process that called such a model was never refused, shards with room went on accepting parents,
and a thrower paid nothing for the instances that its signals start. The missing rule is that **the shard on which owed starts pile up refuses the process at the root of their family** (`shardhost/owed_calls.go`).
A call counts from its first postponement, unless that is for a full disk, which would get the process refused on every shard for good. Thrown signals count once 16 are waiting, because a flood of the started process can postpone a few.

| Six seeds | Before | After |
|---|---|---|
| Longest wait in a flood of parents | 1.7 to 5.7 s | 1.2 to 2.1 s |
| The same for grandparents | Starts timed out. | 1.5 to 2.4 s |
| Throwers that timed out, at 400 a second | 244 of 874, in one seed | none of about 610 |

On a quiet machine, `overload-mixed --rate 12000` then recovered in 2.0, 2.0 and 3.1 s.

**Test.** `busy_calls_test.go` in `internal/testing/sim` has a test for each of these loads.

**Cost.** Each call's binding is decoded once more on the leader's control loop. One overloaded shard now gets a caller refused on every shard that has a call waiting for it.
