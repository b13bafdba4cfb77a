# After `recover` on a shard, new signals and messages missed open waits

**How it showed.** One cell lost its last seconds, and the operator accepted that. Signals that were acknowledged later missed half of the waits that were opened later, and said that they were complete.

**Cause.** An envelope is sent only until it is confirmed. The shard had forgotten registrations and subscriptions that it had confirmed, and withdrawals and closings that it had sent. It also used its epochs, keys and mailbox positions again, and a mailbox could wait for ever for the answer to an offer.

**Fix.** The catalog records each accepted loss before the replica goes on. The losing shard skips keys and serials. Every shard registers its interests again, and until the catalog has heard that all are confirmed, each signal goes to all shards. Every shard announces again the message waits that concern the lost slots, and mailboxes repeat unanswered offers. A call whose child or result is gone gets an incident, and an envelope for a forgotten wait does not reach another kind of wait that has its id. See `internal/shard/loss_repair.go` and `internal/engine/losses.go`.

**Test.** The tests in `internal/shard/loss_repair_test.go`, and `TestSignalsAndMessagesReachTheirWaitsAfterALoss` and `TestSeedsWithAnAcceptedLoss` in `internal/testing/sim/recover_test.go`, fail without the fix. In the original reproduction no wait is missed now.

**Cost.** After a loss, every shard reads all its instances once, in sweeps. Until all shards have registered again, a signal is unknown while any shard is down. A shard [waits for the catalog](2027-01-02-recover-without-catalog.md) before it goes on. New fields in the catalog, the commands and the rows.

**Review.** An independent review reran the reproduction, and saw the test fail without the repair. Signals still missed waits if the catalog was down, and [a call could take a forgotten child's result](2027-01-02-call-takes-forgotten-child.md). Both are mended.
