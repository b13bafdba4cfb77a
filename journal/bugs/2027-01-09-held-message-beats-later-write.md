# A message that waits for a listener undoes a later write

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** A message interrupted a user task with a canceling listener. An operator corrected the address, and the listener's completion put the old one back.

**Cause.** A result that goes to several scopes was held until its element was left, and only an incident released it.

**Fix.** It is written as soon as its scopes are known. Where they are not, a client's write replaces its part of it.

**Test.** `TestAMessageThatWaitsForAListenerUndoesNoLaterWrite` in `internal/process/late_writes_test.go`.

**Cost.** None.
