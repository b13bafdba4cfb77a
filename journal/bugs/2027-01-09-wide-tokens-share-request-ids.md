# Tokens with `write` or `admin` shared their request ids

**Found by** an independent check of the promises at 41c8fb7b.

**How it showed.** A second caller's start got the first one's answer, and its suspension got 204 while the instance stayed active.

**Cause.** A fingerprint had the caller's name only if that lacked the request's role.

**Fix.** It has the name for every write but a publication or a broadcast. A command also carries the fingerprint without the name, so a
repeat of what 41c8fb7b or a node without credentials stored is still recognised, from any caller.

**Test.** `TestARequestIDBelongsToItsCallerWhateverItsRole` in `internal/node`, and `TestARepeatIsRecognisedByWhatWasStoredWithoutItsCallersName`.

**Cost.** Such a write is hashed twice, and its command is 10 bytes longer. Copies of a program whose tokens have different names
get 422 for each other's repeats. So does a repeat, by a token that names tenants, of a request to a key that 4b37015e stored.
