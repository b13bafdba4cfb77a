# token-at-join-cannot-be-removed: a modification ignored tokens at joins

**Found by.** The independent check of the interpreter at `41c8fb7b`.

**How it showed.** Terminating a join got 204 and did nothing, so the instance never ended. A token that was moved onto an inclusive join ran the next task twice.

**Cause.** A modification looked only at tokens, and those at a join are counts.

**Fix.** Terminating a gateway discards its waiting tokens, with a `FLOWS_DISCARDED` that names it. Activating one takes a token from each flow. A modification that would change nothing is refused. A batch modification can move tokens away from a join.

**Test.** `TestScenarios/joins` and `TestTokensAtAJoinAreCountedFoundAndMoved`.

**Cost.** Terminating only elements that are not active now gets 400. Two events have new values, so old journals fold as before.
