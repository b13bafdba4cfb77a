# A reused request id with another expectation got the first answer

**Found by** reading the change that added `expectedVariables`.

**How it showed.** Two writes that differed only in `expectedVariables` or `expectedAssignee` counted as one request. So the second was acknowledged, although what it expected was untrue.

**Cause.** Neither member was in the fingerprint.

**Fix.** Both are, so the second write gets 422. A write that expects nothing keeps the fingerprint that 41c8fb7b has stored.
The console's editor relied on the bug. If another value was refused between two sendings of one whose reply was lost, the second expected something else. It now keeps each value's expectation.

**Test.** `TestWhatAWriteExpectsIsPartOfItsContent` in `internal/frontend`, and "a value is sent again as it was" in `console/test/resend.spec.ts`.

**Cost.** None.
