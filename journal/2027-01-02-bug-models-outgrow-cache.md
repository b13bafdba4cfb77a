# Instances of more large models than the cache holds get another process's starts refused

**How it showed.** Twenty processes had 1 MB of FEEL each, which is near the limit. One signal to 156 of their instances was not complete after 30 s on three one-core nodes. Meanwhile a third of another process's starts were refused. Its timers were up to 2.7 s late, which is within their bound.

**Cause.** This is what remains of model-parsing-unmetered. The parsed models do not fit in the node's cache, and deliveries go by instance, so nearly each one parses a model again. That is charged, but it holds the apply loop for up to half a second, and a start is refused once its queue is 200 ms old.

**Still open.** The meter and the limit on one model were tried, and have brought the other process's timers within their bound. A lower limit would refuse files that do no harm by themselves. A real mend has to parse a model off the apply loop, before the entry that needs it is logged.

**Test.** `TestASignalToTheInstancesOfManyCostlyModels` in `internal/testing/sim/load_test.go` is expected to fail.

**Cost.** None.
