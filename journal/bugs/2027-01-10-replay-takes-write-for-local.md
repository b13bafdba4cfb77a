# Replay took a write for a local one

**Found by** an independent check of `7db3989f`, on real nodes.

**How it showed.** A client set `amount` at a user task without `local`, and the task's input mapping kept it there. A candidate without that mapping was "the same".
Run for real with the same requests, it had 5,000 in place of 10, and went to a review.

**Cause.** An event's `local` says where a write landed, and replay took it for the request's flag.

**Fix.** The baseline notes whether both readings give the recorded event. If they do, and would differ in the candidate, the instance is undecided.
Recording the flag would decide new instances, but would change the events and leave all stored ones as they are.

**Cost.** A write that really was local is undecided in that case too.

**Test.** `TestAWriteThatMayNotHaveBeenLocalIsUndecidedWhereThatMatters` in `internal/tools/replay`.
