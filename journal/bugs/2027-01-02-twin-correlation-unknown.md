# A correlation that was sent twice at once got 504 with every shard live

**How it showed.** The check of the promises sent one correlation through two nodes under one request id, while its wait was closing. One got 404, and the other 504 after 20 ms.

**Cause.** The first request found the message expired, and withdrew it. The second could then not read its status, and took that for an outage.

**Fix.** A correlation whose message is gone publishes it again, as it does with one that has expired (`internal/gateway/rest/correlation.go`).

**Test.** The case "a repeat has withdrawn it" of `TestACorrelationIsRefusedOnlyIfNothingWasStored` fails without the fix.

**Cost.** None.

**Review.** Read by an independent review. The attempts stay bounded, and the message is published again only under its first id, so it cannot be taken twice.
