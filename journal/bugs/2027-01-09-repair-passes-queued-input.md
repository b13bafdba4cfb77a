# A repaired path passes a queued input

**Found by.** `TestEachInputReachesJustTheWaitsThatItsTimeAllows`, which excuses this case.

**How it showed.** A suspended instance queued a signal for a subprocess's boundary event. An operator then moved its token past its last job. After the resumption the subprocess completed, and the signal lapsed.

**Cause.** Repairs, and the run that a resumption continues, go before the backlog. That run also sees every variable that has been set meanwhile.

**Still open.** No fix has been tried. A repair must take effect at once, so its token would have to wait on its flow while the instance takes earlier inputs. An instance takes none in the middle of a run.

**Test.** `TestAMovedTokenDoesNotPassAQueuedSignal` in `internal/shard/overtaken_test.go` is expected to fail.
