# A dead connection to S3 hid a promotion from the primary

**Found by** an independent check, on real processes.

**How it showed.** The primary's link to S3 failed silently for 4 s, in which its standby was promoted. New connections then worked, but the primary
acknowledged lost writes for another 47 s. Since the promoted cluster tells its primary directly, this also takes a cut between the two.

**Cause.** A node looks for the claim once at a time, and that look waited for 50 s on a dead connection.

**Fix.** While the question for a file has no answer, it is repeated each second on a new connection. A limit of 2 s on each look was not built: it would
hide the claim for ever on storage that is slower, and the next look would take another dead connection from the pool. The listing by which a node learns
that it was given up has moved to another loop, so that it cannot hold up this look. That listing can still wait for 50 s.

**Cost.** Up to five more connections a node while the storage hangs.

**Test.** `TestAFileIsFoundAlthoughThePooledConnectionsAreDead` and `TestASlowAnswerCountsAlthoughItsRepeatsAreRefused` in `internal/storage/s3`. In the first case, with that cut, the primary now stops within a second.
