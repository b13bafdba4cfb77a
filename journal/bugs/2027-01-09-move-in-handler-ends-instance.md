# move-in-handler-ends-instance: a move made a second handler or path

**Found by.** The independent check of the interpreter at `41c8fb7b`.

**How it showed.** Moving a token inside a compensation handler terminated the throw event, so the steps after it never ran. A move inside an ad-hoc path lost the path's variables.

**Cause.** The scope for an activation was looked for among direct children, and a handler is a child of its throw event. An ad-hoc path was never reused.

**Fix.** Scopes are found by their elements. A path is reused if the modification terminates something in it, and a new one declares its result's variable. A move from a handler into a new handler is refused.

**Test.** `TestScenarios/moves_in_place` in `internal/process`.

**Cost.** A move out of several paths at once now needs ancestors, and so fails in a batch operation.
