# A queue in the client hides an overload

**How it showed.** At seven times a node's capacity, calls through REST and Zeebe's protocol waited for seconds, and many timed out. Messages and job results waited as long as starts.

**Cause.** Refusals beyond 2,500 a second were held on purpose, and a shard's backlog took all of a client's connections or calls. Everything else then queued in the client.

**Fix.** Refusals are cheaper, eight times as many go out at once, and starts that are being refused give way at the door. [The journal](../2027-01-08-halls.md#overload) has the runs.

**Still open.** The door closes only after a shard has refused a start, so the first seconds of a sudden flood still queue. And a shard refuses nothing while it keeps up with what reaches it.
One unreplicated node was offered 20,000 shipments a second over 2,048 REST connections. It accepted them all, while starts waited for up to 6.9 s in the client, and messages for up to 6.7 s.

A node cannot tell that client from 2,048 callers who each send their next start at once, and who are served well. Refusing by the number of busy connections would refuse those too.

**Test.** `internal/gateway/door_test.go` tests the fix, and its `TestStartsAreRefusedWhileTheyTakeAllOfAClientsConnections` is expected to fail.

**Cost.** Callers who ignore `Retry-After` can take a third of a core with refusals, instead of a tenth. A start that the door refuses is not looked up, and its refusal says so.
