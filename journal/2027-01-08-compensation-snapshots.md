# Keeping a completed subprocess's variables for its handlers

**Problem** (compensation-lacks-data). A scope only counted the completions that it could undo. After a multi-instance subprocess had booked two hotels, both handlers ran, and neither knew its hotel. BPMN asks for a snapshot.

**Options.** Only the last was built.

1. *Keep the completed scopes as tokens.* Every walk over tokens, every count and every limit would need to pass over them.
2. *Give each completion a copy of all the variables around it.* An outer list of 1 MiB around 1,000 inner items would take 1 GiB.
3. *Keep a log of brackets,* in which each scope's variables stand once, around the completions inside it (`process/compensation_log.go`). A handler gets its copy only when it begins.

The completion's event says whether variables are kept, so the journals of `55b86ba7` fold to the same state. A subprocess that completed under that build therefore has no snapshot.
Scopes without variables still only count, so a loop over plain tasks stays as small as it was.

A long log would have been read by every step. So saving moves runs of it to blobs. After 3,000 items, the log has over 78 KB and the instance's core under 8 KB.

**Cost.** The kept variables go on counting towards the instance's 4 MiB. An instance that completes such a subprocess about 100,000 times without compensating reaches that limit, and sooner with large local variables.
