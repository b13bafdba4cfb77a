# An event that is brought forward ignores an earlier result

**Found by.** The independent check of the fixes at 5fbaf270.

**How it showed.** A queued result raised a limit, and a write then stayed below it. A repair ended the scope, and its event happened all the same.

**Cause.** It was not checked again.

**Fix.** It is checked with the variables that the inputs before it carry.

**Test.** `TestASuspensionChangesNoConditionalEvent` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** What those inputs would compute is not known then, and over 256 of them are not read.
