# Copies from several nodes held up the heartbeats of a narrow link

**How it showed.** `TestSnapshotsCrossANarrowLinkOnce` failed at `32bfbf7a`, after other changes had altered its course. Heartbeats to a new node waited for 670 ms, where it allows 600.
Six other seeds had 331 to 553 ms.

**Cause.** A source's window doubled after any answer that came within the target delay, even just within it. A source that begins beside others also measures its quickest answer on a link that is already loaded.

**Fix.** The window grows by as much as the answer was short of the target. Eight seeds then had 168 to 409 ms, and the copies took 22 to 25 s. The second cause remains.

**Cost.** A copy over a link whose delay varies reaches its full pace a few round trips later.

**Test.** That test, unchanged.
