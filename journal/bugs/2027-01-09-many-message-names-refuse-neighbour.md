# A burst of messages under many names got another process's starts refused

- **Found by** the independent check of clients' records at 7f921593. 41c8fb7b has it too.
- **Showed as** a light process's timers 3.5 s late, and 7 of its 70 starts refused, when 8,000 callers began to publish under 3,000 names that each led to a costly script.
- **Cause:** names have 256 flows. Each new flow was careful by itself, but all logged their first commands at once, each taken for 0.3 ms. So seconds of work entered the log.
- **Fix:** a request of unknown cost claims more of the log's window, the more such requests are in it (`flow/scheduler.go`). About a hundred are logged at a time.
- **Test:** `TestManyNewFlowsOfRequestsDoNotFillTheLogBeforeTheirCostIsKnown` has timers wait 3.2 s without the fix. In one run of the reproduction nothing of the light process was refused, and its timers were 0.1 s late.
- **Cost:** the first requests of hundreds of flows, as under a new leader, take a few more commits.
