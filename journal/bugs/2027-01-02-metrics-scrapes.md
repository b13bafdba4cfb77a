# Many scrapes of `/metrics` made timers late

**How it showed.** Ten scrapes on each of 6,000 connections made timers up to 9.6 s late, and each node grew to 1.6 GB.

**Cause.** Any number of scrapes ran at once, outside the fair queues and the memory pool.

**Fix.** Requests that arrive together share one scrape and its text, and a pause follows each scrape. A limit on requests in flight would have let a few slow readers lock Prometheus out. Probes of `/readyz`, which need no token, now share one question to the control loop in the same way.

**Test.** `TestScrapesThatArriveTogetherAreMadeOnce` in `internal/node/scrapes_test.go` fails without the fix. The original reproduction now holds.

**Cost.** A scrape straight after another waits for up to 200 ms. Only the text format is served.

**Review.** An independent review read the fix and ran the reproduction again, which held. A third ran it against `/readyz`, where it held too. That sharing has no test.
