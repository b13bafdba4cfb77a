# A reader killed a node with twenty searches

**How it showed.** Twenty searches whose filter was one list of 3 MB took the node past 4 GiB.

**Cause.** A body was admitted for three times its bytes. Each member of a list then became a condition, which takes a hundred times as much, and was counted only afterwards.

**Fix.** Every JSON body's values are counted before it is decoded, without allocating and apart from objects of variables. Beyond 65,536 it gets 413, as in gRPC, and otherwise it is admitted for 256 bytes a value. The entries of `minPosition` and the values in a cursor are counted too.

**Test.** `TestLongListsAreRefusedBeforeTheyAreDecoded` and `TestListsAreAdmittedForWhatTheyWillTake` in `internal/gateway/rest/footprint_test.go` fail without the fix. The original reproduction now holds.

**Cost.** One more pass over each body.

**Review.** An independent review saw the test fail without the count, and sent a start, a message, a signal and a completion with 1 MiB of variables in one list, which a real cluster accepted. Only the spelling `Variables`, which the decoder takes too, was wrongly counted, and no longer is.
