# A migration revived a terminated instance

**Found by** an independent check of `7db3989f`.

**How it showed.** An instance whose end was held by a suspension opened the target's event subprocess, took a message, and stayed `ACTIVE` after the resumption.

**Cause.** A migration refused a terminated instance only while that ran listeners.

**Fix.** It refuses every terminated instance, as a modification does.

**Cost.** None.

**Test.** `TestATerminatedInstanceWhoseEndIsHeldIsNotMigrated` in `internal/process`.
