# An earlier release's commands cannot search

**Found by** an independent check.

**How it showed.** `instances`, `incidents`, `tasks` and `variables` of `a46fcb10` failed against a later node with a JSON error about `startCursor`.

**Cause.** The commands decode replies into the types that the node encodes. A member that was always null had a type which took nothing else, and a later release filled it.

**Fix.** That type now takes any value, so this release's commands will read later replies. The commands of `a46fcb10` cannot be changed, so the changelog says to replace them.

**Cost.** None.

**Test.** `TestAReplyIsReadAlthoughALaterReleaseHasFilledAMember` in `gateway/rest`.
