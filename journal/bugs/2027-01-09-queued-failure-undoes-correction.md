# A queued failure's variables hide a later write

**Found by.** The independent check of the core at 7f921593. It is a regression from 41c8fb7b.

**How it showed.** A worker failed a job with variables during a suspension, and an operator then corrected one on the task. The retry had the worker's value.

**Cause.** The write was restored only in the scope that it had gone to. The failure had since created a local variable.

**Fix.** The write's turn finds its scopes again, from the element that the request named.

**Test.** `TestTheVariablesOfAQueuedFailureDoNotHideALaterWrite` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** The outer scope keeps the value too.
