# A stream of events is silent behind nginx

**Found by** an independent check.

**How it showed.** With a plain `proxy_pass`, a watcher got no byte in 40 s.

**Cause.** nginx buffers a reply unless it is told not to.

**Fix.** A stream of events has `X-Accel-Buffering: no`.

**Cost.** None.

**Test.** `TestAStreamOfEventsResumesAfterAFaultAndEnds` in `gateway/rest`.
