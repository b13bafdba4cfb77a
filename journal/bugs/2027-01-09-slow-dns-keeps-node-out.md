# Slow name servers kept a restarted node out

**Found by** the independent check of replication and storage at 41c8fb7b.

**How it showed.** The first of two name servers was down, so look-ups took 2 s. A restarted node never reached its peers.

**Cause.** A dial and its look-up had 1 s together, so the second server was never asked.

**Fix.** A look-up runs apart from the dial, for as long as the resolver takes. A dial waits a quarter of a second for it, and then goes by the last answer. That answer also stands while no name server can be reached.

**Test.** `TestAPeerIsReachedWhileNameServersAreSlowOrDown` in `internal/transport/tcp`.

**Cost.** A host's IP addresses are tried in turn, for up to 1 s each, where IPv4 used to be tried 0.3 s after IPv6.
