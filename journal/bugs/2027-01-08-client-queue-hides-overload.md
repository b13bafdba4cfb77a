# A queue in the client hides an overload

**How it showed.** At seven times a node's capacity, calls through REST and Zeebe's protocol waited for seconds, and many timed out. Messages and job results waited as long as starts.

**Cause.** Refusals beyond 2,500 a second were held on purpose, and a shard's backlog took all of a client's connections or calls. Everything else then queued in the client.

**Fix.** Refusals are cheaper, eight times as many go out at once, and starts that are being refused give way at the door. [The journal](../2027-01-08-halls.md#overload) has the runs.

**Still open.** The door closes only after a shard has refused a start, so the first seconds of a sudden flood still queue. And a shard refuses nothing while it keeps up with what reaches it.
One unreplicated node was offered 20,000 shipments a second over 2,048 REST connections. It accepted them all, while starts waited for up to 6.9 s in the client, and messages for up to 6.7 s.

A node cannot tell that client from 2,048 callers who each send their next start at once, and who are served well. Refusing by the number of busy connections would refuse those too.

**Test.** `internal/gateway/door_test.go` tests the fix, and its `TestStartsAreRefusedWhileTheyTakeAllOfAClientsConnections` is expected to fail.

**Cost.** Callers who ignore `Retry-After` can take a third of a core with refusals, instead of a tenth. A start that the door refuses is not looked up, and its refusal says so.

## 2027-01-09: closing the door sooner failed

"Try closing the door before a shard refuses" (`64b78423`) turned starts away whenever a busy node had over 1,000 requests open for each core, and this bug's test passed. One real node on one core then had 2,048 REST connections for 8 s.
These are single runs, and the callers ignored `Retry-After`.

| Load | Today | With the attempt |
|---|---|---|
| Each connection sends its next start at once | 253,949 accepted, none refused, p99 104 ms | 127,292 accepted, 151,212 refused, p99 237 ms |
| One client queues 60,000 requests a second, of which one in 200 is a message | 477,600 starts accepted, messages' p99 11.2 s | 199,557 accepted, messages' p99 5.4 s |

So callers who overloaded nothing lost half their starts, and messages still waited for seconds. "Take back the early closing of the door" (`f6b124e0`) undid it.

## Why no node can mend it

1. A message that waits in a client has not reached the node. Until it does, the two loads of the table send the same bytes at the same times: each connection's next start follows its last answer. So any rule refuses as many starts of the first load, which needs no refusal, as of the second.
2. Even refusing every start does not bound the wait. The message is sent only after all that are ahead of it have been answered, and a refusal takes a round trip on one of the client's connections. A client with C connections and a round trip of T
   that makes more than C/T starts a second has a queue that grows for ever, whatever the node does.

A node can shorten the wait of the second load only by refusing the first, and cannot bound it. Only the client can, by letting messages pass starts, as the Go client does.
