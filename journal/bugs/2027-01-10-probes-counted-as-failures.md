# The Go client's probes counted as failed requests

Date: 2027-01-10. Status: fixed.

**Found by** an independent check on 48 machines. During the benchmark, each node counted about ten `INVALID_ARGUMENT` a second under the operation `none`. We measured 2 to 24, rising with the load.

**Cause.** When a line has been quiet for 30 ms, the Go client asks that node and others whether they are there, with an empty request. The node took it for a malformed one. So it was counted as a failure and traced, and a node that was behind could count it as a refusal.

**Fix.** The stream answers an item that has nothing but its tag, before any backend sees it. The code of the answer is the same, so earlier clients notice nothing. A request with an id or an unknown operation is still counted. There is no cost.

**Test.** `TestAProbeIsAnsweredWithoutCountingAsARequest` in `internal/gateway/stream`.
