# The client forgot an unknown call that had been marked as in doubt

**Found by** the independent check of clients' records at 954f2048.

**How it showed.** A start with `client.InDoubt` ended as unknown, and had been stored. The same client's repeat without the mark ended as refused.

**Cause.** An id was remembered only at the attempt that first raised the doubt.

**Fix.** Every write that ends as unknown is remembered.

**Test.** `TestACallThatWasMarkedInDoubtIsRemembered`.

**Cost.** None.
