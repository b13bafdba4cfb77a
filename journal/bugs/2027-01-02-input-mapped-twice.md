# Resolving an incident applied input mappings twice, so 5 euros became 50,000 cents

**How it showed.** A call activity or a business rule task mapped `amount = amount * 100`, and its process or decision was not deployed. After the resolution it got 50,000.

**Cause.** These failures come after the element has been entered. Entering it again let the mappings read the local variables that they had written before. A missing form and a child's uncaught error end event did the same.

**Fix.** The event that writes the inputs of such an element notes which local variables it replaces. On a failure, `INPUTS_WITHDRAWN` restores those and removes the others. Hiding the targets would not do, because a target can be the item of a multi-instance activity.

**Test.** `TestResolvingAnIncidentMapsTheInputsFromWhatTheyWere` in `internal/process/mapping_test.go`, which fails without the fix. The original reproduction now holds.

**Cost.** A new event, a new field in snapshots, and a few bytes in the journal for each input of these elements.

**Review.** An independent review read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds.
A third let calls, decisions and forms fail twice, with migrations that add or remove a start listener before and after the first failure. The inputs were always mapped once.
