# A message reaches a second instance after a lost receipt and a loss

**How it showed.** A review of [the answer in a receipt](../../internal/shard/messages/receipt.go) found it, with two instances that wait at one mailbox. The first takes a message, and its receipt is lost.

**Cause.** A wait that is gone is presumed to have taken its offer, except after an accepted loss or an order to set something aside. The journal decides then. But the review of a subscription
names no message to look for, so its answer passed the message on.

**Fix.** A fresh subscription is no longer reviewed.

**Still open.** If the first instance has been erased or has expired, there is no journal either. The message then counts as not taken. This needs a receipt that is still unlogged when the instance
is deleted, and an accepted loss or an envelope set aside on one of the two shards. An old copy of a declined offer could act as the review did, if it were still in flight after such an order.

**Test.** `TestAReviewThatOvertakesAReceiptDoesNotPassTheMessageOn` tests the fix. `TestAMessageWhoseTakerIsErasedReachesNoSecondInstanceAfterALoss` is expected to fail.
