# A stop dropped the answer of a stored call

**Found by** the independent check of the protocols at 41c8fb7b.

**How it showed.** On SIGTERM, a new connection's first call was stored and got UNAVAILABLE.

**Cause.** A connection that had not yet greeted was closed by another goroutine, and could take a call before that ran.

**Fix.** It drains like any other once it has greeted. If it has not within 2 s, it first stops taking calls and is then closed.

**Test.** `TestAConnectionThatIsNewAtAStopIsDrained` in `internal/gateway/rpc`.

**Cost.** A silent connection delays a stop by 2 s.
