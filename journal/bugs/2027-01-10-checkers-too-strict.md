# The checkers failed sound runs

**Found by** [an independent check](../runs/2027-01-10-promise-check-of-bcd7ea53.md).

| What failed | Now |
|---|---|
| `promisecheck` knew no arbiters. | A shard that has one is live with three of its four nodes. |
| A call that gave way to a timer with `RUN_TOO_LONG`. | That is allowed if the incident is resolved by itself after a timer has fired. No run of ours met the case. |
| `loop-lost-message` with a slow client. | A message is owed only if each turn before it was shorter than its time to live. |
| Plants that changed nothing counted as missed. | Each must prove that it has changed the record. That showed two of the audit which an earlier plant had covered, and each now spoils only what its own rule reads. Those of models add a completion to a case that held, instead of spoiling events at even positions. |
| A plant could find no story. | With `-plant`, each kind is played at least once. Variants are dealt in turn. |
| `verify` failed once its clock had moved by 2 s in all. | It allows for any number of steps of up to 2 s. |

**Cost.** None for the engine.

**Test.** `TestAClockThatMovedExcusesOnlyLaterTimesThatAreOffByAsMuch`, `-plant`, and a run with arbiters in `soak.sh`.
