# A repaired path passes a queued input

**Found by.** `TestEachInputReachesJustTheWaitsThatItsTimeAllows`.

**How it showed.** A suspended instance queued a signal for a subprocess's boundary event. An operator then moved its token past its last job. After the resumption the subprocess completed, and the signal lapsed.

**Cause.** Repairs, and the run that a resumption continues, go before the backlog. That run also sees every variable that has been set meanwhile.

**Fix.** A repaired token still goes on first, but it stops before it ends anything else: a scope or an activity with an older wait for a message, a signal or a condition, the instance, or other paths by a throw, a terminate end event, a completion condition or an interrupting conditional event.
Its turn joins the backlog at the place of the repair (`process/repaired_tokens.go`). The token waits inside its element, so the journal needs no new event.

To stop every repaired token would be simpler. But the manual says that its path computes from the variables that were set last, and a queued result would then have overwritten those.

**Test.** `TestAMovedTokenDoesNotPassAQueuedSignal` and `TestARepairedPathEndsNoWaitOfAnEarlierInput` in `internal/shard/overtaken_test.go`. The random test no longer excuses the case.

**Cost.** One small row for each such repair. The element at which the token stops shows as active until the resumption. An input still lapses if the modification itself terminates its element.
