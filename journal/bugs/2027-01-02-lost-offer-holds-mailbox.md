# After `recover`, a message could stay on offer to a lost instance while another waited for it

**How it showed.** In a random run of three shards, with random models, repairs and accepted losses. A message read as buffered, and an open wait for it never got it.

**Cause.** The offer had been confirmed, and the instance's shard then lost its answer. A mailbox repeated such an offer only when another message or wait came to it after it had heard of the loss.

**Fix.** After a loss, each shard goes through its mailboxes and repeats their unanswered offers. See `offerAgain` in `internal/shard/loss_repair.go`.

**Test.** `TestAMessageWhoseOfferIsLostPassesToAWaitThatIsOpenAlready` in `internal/shard/loss_repair_test.go` fails without the fix.

**Cost.** After a loss, every shard reads all its mailboxes once, in sweeps. There is one new kind of sweep.

**Review.** The test fails when the sweep is not scheduled. One flaw was found and fixed: a repeated offer had no time to live, and the sweep made that happen to every offer in flight; see [repeated-offer-expires](2027-01-02-repeated-offer-expires.md).
Offers that were not lost are taken once and in order, whether the first copy arrives before or after the repeat, with two processes at a mailbox and with more mailboxes than one sweep reads (`TestOffersThatALossElsewhereRepeatsAreTakenOnce`). A split during the sweep was not tried.
