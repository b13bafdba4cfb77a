# A bad sector under one small file needed an operator

**How it showed.** If a store's `FORMAT` file gave an input/output error, the replica tried to open it for ever. If a file of the catalog's cache did, the node exited at every start.

**Cause.** That error counted as damage in the log and in the other files of a store, but not in these.

**Fix.** It counts here too. The catalog's change is taken from its spare file, or fetched again. The store is rebuilt, or [put back](2027-01-02-passing-read-error.md) if the error passes first.

**Test.** `TestANodeWithABadSectorUnderASmallFileRecovers` in `internal/testing/sim/read_errors_test.go` fails without the fix. In the reproduction, the node now recovers.

**Cost.** None.

**Review.** An independent review reran the reproduction, and ran the test with 30 timings. Nothing broke.
Another independent review put a bad sector under the log's receipt on one node of three, with a reboot and without. It recovered unaided in all 40 runs.
