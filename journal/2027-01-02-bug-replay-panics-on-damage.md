# Replaying a damaged journal could panic

**How it showed.** `FuzzReplay` found a journal on which `Replay` panicked, where it should return an error. The engine writes no such journal.

**Cause.** The event that tells what started an instance gives its variables to the start event's token. In the damaged journal there was no token.

**Fix.** Such an event is accepted only if the token exists (`startedBy` in `internal/process/apply.go`).

**Test.** The input `start-without-token` of `FuzzReplay` panics without the fix.

**Cost.** None.
