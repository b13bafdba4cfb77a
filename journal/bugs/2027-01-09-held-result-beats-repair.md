# held-result-beats-repair: a held result overrode corrections

**Found by.** The independent check of the interpreter at `41c8fb7b`.

**How it showed.** An item's bad result failed its completion condition. Setting the variable and resolving gave the same incident, or collected the old value.

**Cause.** A result with a local name is held until its element is left, and was laid over all variables at each attempt.

**Fix.** If leaving fails, the result is written before the incident, so it can be seen and corrected. Some stay held: one that does not fit, one of a task's listeners, and those of stored instances. A client's later write takes its variables out of those.

**Test.** `TestScenarios/corrections` in `internal/process`.

**Cost.** Setting variables in an instance that has an incident looks at all the tokens in that scope.
