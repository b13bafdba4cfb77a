# Two filters made a handler panic

**Found by** the independent check of permissions and tenants at 41c8fb7b.

**How it showed.** A nested `$or` with a sort, and a stored condition on tags without a value, got no answer.

**Cause.** A refused alternative was nil, and each condition on tags was taken for an equality.

**Fix.** The alternative is empty instead, and other conditions on tags are shown with their operators.

**Test.** `TestWhatWouldBeMisreadIsRefused` in `internal/gateway/rest`. Also `TestAnyConditionOnTagsCanBeShown`.

**Cost.** None.
