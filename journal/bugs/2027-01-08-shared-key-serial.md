# Instances that share a correlation key are served one at a time

**How it showed.** On `55b86ba7`, beside 3,000 shipments a second, instances with one key took 69 messages a second, against 846 with a key each. An idle cluster reached about 280. In the simulation of this build, 200 messages take 1.5 s against 0.1 s.

**Cause.** A mailbox has one offer in flight for each process, so each instance costs a round trip of commits.

**Fix.** Up to 33 offers go out together, while all their messages are unacknowledged (`shard/messages/pipelining.go`). None of those was sent after another's acknowledgement, so any order keeps P2. The 200 messages now take 0.1 s either way.
Beside 3,000 shipments a second on a busy machine, one key now took 336 messages a second, against 536 with a key each. `bench mixed` has shown no gain yet. In `bench mixed --rate 2500` on three shared cores of a busy machine, a publication's p99 was 118, 72 and 68 ms before, and 68, 78 and 104 ms after. Its busy keys were the limit at 4,000 a second, which has not been run again.

The first attempt did that for every wait. The guarantees allow it, but ten seeds of the storms showed loops that took their messages out of the order in which they were stored, and two showed a wait that never got the message it had passed.
So it applies only where the model waits for the message once.

**Still open.** Messages that were acknowledged before their waits opened go one at a time. If the first of two were not taken, the second would have passed it. So do those of a model that can wait again.

No design serves those in parallel across shards without giving something up. The first instance may leave for a timer without asking anybody (P5), and its message must then pass to the next in line (P2). So the second cannot know its message until the first has committed.
Offering both anyway would let the older message expire although it had a taker. One offer could serve several instances of one shard in order. That was not built, because it gains less the more shards there are.

That argument was checked against P2's words. Its rule of order is no obstacle where an instance takes only one message. The obstacle is that a message whose taker has left passes to the next.
Parallel offers only to instances without any other wait would not avoid it, because a cancellation passes an unconfirmed wait after a second, and a repeated update can queue a wait that is gone.
`FuzzInstancesThatWaitOnceShareAKey` demands that no acknowledged message is passed over, and speed comes last among the promises, so this part stays. Unacknowledged messages for models
that can wait again, and for called processes, are different: P2 allows those in parallel, and what is missing is a record of the messages that each instance has passed.

**Test.** `TestInstancesThatShareAKeyAreServedInParallel` in `internal/testing/sim` fails without the fix, and `TestInstancesThatShareAKeyTakeItsBufferedMessagesInParallel` is expected to fail.
`FuzzInstancesThatWaitOnceShareAKey` in `internal/shard` checks such offers under faults. The new timing made one storm open a wait for a result that had queued for 5 s. The storms' rule about expired messages now counts such a wait from the result's arrival, as the engine does.

**Cost.** A subscription has two more bytes. If a wait closes with its offer on the way, the next instance can get a later, concurrent message instead of that one.
