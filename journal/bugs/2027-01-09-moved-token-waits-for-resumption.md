# A token that is moved during a suspension can wait for the resumption

**Found by** the review of the third landing. It is the cost of 232c0538, and `41c8fb7b` does not have it.

**How it shows.** A suspended instance has queued a job's result. A modification then moves a token to a terminate end event. The token is there at once, but the other elements end only after the resumption.

**Cause.** A repaired token ends no wait of an earlier input (`internal/process/repaired_tokens.go`).

**Open up to cluster version 3.** Three promises conflict. The result was acknowledged first, so P1 lets it lapse only for an input that came before it. A suspended instance does not take it. So the end event cannot end its job at once. Safety comes first, and the repair waits.
A modification that itself terminates those elements, or a cancellation, does take effect at once, because the operator has then asked for just that.

**Test.** `TestATokenThatIsMovedToATerminateEndEventEndsASuspendedInstanceAtOnce` in `internal/shard/resumption_test.go` was expected to fail.

**Mended.** A suspended instance now takes its inputs as they come, under cluster version 4. No result is ahead of the moved token, so it ends the other paths at once. Only the completion of the instance is held. `TestATokenThatIsMovedToATerminateEndEventEndsTheOtherPathsOfASuspendedInstanceAtOnce` in `internal/shard` shows it.
