# signal-carries-listener-variables: a thrown signal carried all local variables

**Found by.** The independent check of the core at `41c8fb7b`.

**How it showed.** A signal throw event broadcast what its `start` listener's worker had returned, which overwrote the subscribers' variables.

**Cause.** It sent all the event's local variables.

**Fix.** It sends those that its input mappings name.

**Test.** `TestScenarios/signal_variables` in `internal/process`.

**Cost.** None.
