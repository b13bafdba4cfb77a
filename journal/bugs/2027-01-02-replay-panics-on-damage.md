# Replaying a damaged journal could panic

**How it showed.** `FuzzReplay` found a journal on which `Replay` panicked, where it should return an error. The engine writes no such journal.

**Cause.** The event that tells what started an instance gives its variables to the start event's token. In the damaged journal there was no token.

**Fix.** Such an event is accepted only if the token exists (`startedBy` in `internal/process/apply.go`).

**Test.** The input `start-without-token` of `FuzzReplay` panics without the fix.

**Cost.** None.

**Review.** An independent review saw that input panic without the fix, and checked by reading that each of the four callers of `startedBy` either refuses the event or treats it as an ordinary one.
`FuzzReplay` held for a minute, or 58,000 inputs. Nor did anything panic when each of the first 80 bytes of 16 journals was given every value in turn.
