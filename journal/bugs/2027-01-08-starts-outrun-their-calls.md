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

On real processes we have only single runs on a shared machine, of `overload-mixed --rate 21000 --duration 15s --residents 1000`. Before the fix, the p99 of starts was 4.9 s, and 629 timed out. With a first version of it, that was 1.0 s and none, but goodput fell from 5,800 to 4,500 a second and the recovery took 20 s instead of 5.
The machine was busier in that run, so it does not show whether the fix has such a cost. Later, with twice as much work as cores, the p99 was 19.6 s before and 1.0 s with the fix, apart from the rule about the floor. Goodput was 1,900 and 4,200, and neither build recovered.

**Still open.** The refusal is local to the shard that postpones, and falls on the model that has the multi-instance.

- If that model is itself called, the process that clients start is not refused, and its starts time out as before.
- Shards with room go on accepting parents whose children wait for a shard without.
- The instances that a thrown signal starts are still charged to their own process, and the thrower's starts are not refused for them.

The sender's shard knows the root of the family, and could refuse its starts whenever a call is postponed. We did not build that, because one shard with a full disk would then get the process refused on every shard. It needs a bound on the backlog instead of a single refusal.

**Test.** `busy_calls_test.go` in `internal/testing/sim` has a test for each column. `TestAFloodOfGrandparentsIsRefusedAndThoseAcceptedGetTheirChildren` is expected to fail.

**Cost.** Each call's binding is decoded once more on the leader's control loop.
