# An upgrade from the first release stopped all nodes if millrace-v2 was missing

**Found by** the independent check of the operator's tools at 954f2048. It came with the second earlier program.

**How it showed.** With only `millrace` and `millrace-v1`, each step of the rolling upgrade passed. After the switch to version 2 all nodes exited at once, and the first release refused their folders.

**Cause.** A node looked only for the program that it needed next, and the manual still spoke of two programs.

**Fix.** It looks for all that lie ahead before it runs the first.

**Test.** `TestAnUpgradeDoesNotBeginWithoutTheProgramOfALaterStep` in `e2e`.

**Cost.** None.
