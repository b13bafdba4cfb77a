# After `recover`, a wait with the id of a forgotten one could stop its mailbox

**How it showed.** In a random run of three shards, with random models, repairs and accepted losses. A message stayed on offer for ever, and no later one of its name and key reached the process. A scripted test then showed the reverse too: a new wait never reached its mailbox.

**Cause.** An instance that has gone back gives the ids of its forgotten waits to new ones, and all updates with one id shared a row in the outbox. So the opening of the new wait replaced the answer to an offer for the forgotten one, or that answer replaced the opening.

**Fix.** A wait is known by its id and the time at which it opened (`sameWait`, `awaitsOffer`). After a loss, the answer for a wait that is gone has that time in its outbox key (`answerForClosedWait` in `internal/shard/message_wait.go`).

**Test.** `TestAnOfferToAForgottenWaitIsAnsweredApartFromTheWaitThatHasItsID` in `internal/shard/loss_repair_test.go` fails without the fix in three of its four cases.

**Cost.** None without a loss. After one, those answers are a few bytes larger, and a forgotten wait stays in its mailbox until it has declined an offer.

**Review.** Three of the test's four cases fail without the fix. The main question was whether one wait can have two times without a loss. It cannot: only `openWait` sets the time, a snapshot keeps it, a wait that is opened again gets a new id, and every subscription copies both.
Two waits of one millisecond differ in their ids. An assertion that equal ids have equal times until a loss held in all the tests of `internal/shard`, and in some 250 random runs with migrations, modifications, suspensions and splits. Without a loss, the outbox keys are as before. No flaw was found.
