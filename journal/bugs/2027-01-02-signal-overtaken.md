# Requests that were sent after a signal's acknowledgement overtook its deliveries

**How it showed.** With 20,000 subscribers on a shard, a message for the wait behind the signal expired, and a start for the business id of an instance that the signal ends got 409.

**Cause.** A signal was acknowledged once each shard had logged it. Only commands that address an instance first gave it what it was owed. Starts and mailboxes read state that the fan-out had yet to change.

**Fix.** A signal is acknowledged when every fan-out has ended, and a fan-out ends when the barriers that its deliveries raised have. The shards' receipts still come at once, because the admission of signals needs them.

**Test.** `TestNothingOvertakesTheDeliveriesOfAnAcknowledgedSignal` in `internal/shard` fails without the fix. The original reproduction now holds.

**Cost.** The acknowledgement takes as long as the deliveries. A signal with at most eight subscribers on each shard still takes two commits.

After an accepted loss a shard's result may be gone, so a repeated broadcast asks for it again. A first attempt acknowledged such a signal early instead, and `TestFamilies` showed that this lost the next one.
`TestASignalFromBeforeALossIsAcknowledgedOnceItIsDelivered` covers both.

**Review.** An independent review reran the reproduction and the flood of signals, and split shards while signals were waiting. That found [one early acknowledgement](2027-01-02-signal-start-split-off.md), which is mended.
