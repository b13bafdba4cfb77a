# A page of a journal said `ended` although more followed

**Found by** an independent check of `7db3989f`.

**How it showed.** A watcher that followed the manual stopped with 1,004 of 1,214 events.

**Cause.** The flag came from the instance's state.

**Fix.** It is set only on a page that reaches the last event.

**Cost.** None.

**Test.** `TestOnlyTheLastPageOfAJournalSaysThatItHasEnded` in `internal/shard`.
