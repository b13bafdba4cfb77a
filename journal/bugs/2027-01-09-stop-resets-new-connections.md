# A planned stop cut off connections that had just been opened

**Found by** the independent check of the protocols at 41c8fb7b.

**How it showed.** Behind nginx, 2 of 7,690 requests got 502 in a rolling restart.

**Cause.** Closing a listening socket resets the connections in its backlog, whose clients have already sent their requests.

**Fix.** The node first binds the socket to an interface index that does not exist. The kernel then refuses new connections at once, and keeps
the backlog and the handshakes under way. The servers begin to stop only when they have all of those. A socket filter that drops SYN packets
was tried too. It leaves new clients waiting for their retransmission, a second later.

**Test.** `TestAStopAnswersTheConnectionsInTheKernelsBacklogAndRefusesLaterOnes` in `internal/gateway/serve`.

**Cost.** A stop takes 100 ms longer. A handshake that takes longer than that can still be reset. Systems other than Linux 5.7 or later stop as before.
