# Queued inputs beyond the 4,096th are not shown as lapsed

**Found by.** The independent check of the core at `41c8fb7b`.

**How it showed.** A suspended instance with 5,000 queued results was cancelled, and 904 of them were neither taken nor shown as lapsed.

**Cause.** Its last step showed at most 4,096.

**Fix.** It shows 65,536, which is more jobs than an instance can have, or as many as 256 MiB hold. One further `INPUT_LAPSED` then stands for all later inputs.

**Test.** `TestEveryResultOfAWideInstanceIsShownAsLapsed` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** That one step can be as large as the termination of the widest instance.
