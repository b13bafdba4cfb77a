# A busy stream counted as no worker

**Found by** an independent check of the console, by reading. A test reproduces it.

**How it showed.** A job stream held its only job for over a minute while another waited. `millrace why`, the console and the alert said that no worker asks for the type.

**Cause.** A stream whose window is full does not poll, and only polls showed a worker.

**Fix.** Such a stream sends its node a poll for no job every 10 s, which only lists its worker. That ends with the stream, so a dead worker's lease is still no sign of life.

**Cost.** A worker that hangs with its stream open no longer raises `JobsUnserved`, but only `JobsOld`.

**Tests.** `TestAStreamThatIsFullShowsThatItIsOpen` in `internal/gateway/zeebe`, and `TestASignOfLifeCountsAsAWorkerAndTakesNoJob` in `internal/testing/sim`.
