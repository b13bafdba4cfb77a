# A signal reached the wait of the instance that it had started

**How it showed.** `millrace verify --nodes 3 --schedule aimed --episodes disks-gone --seed 5` once broke `never-twice` just after `recover`.

**Cause.** The starts rely on their shard having received its own envelope before. While a loss is repaired, a signal has one span of all slots, so its envelope went to another shard first. That is [signal-twice-after-split](2027-01-02-signal-twice-after-split.md), whose fix came after that run and covers it.
A second way was still open. A thrown signal or a fallback broadcast is logged without its starts if those are refused. If that commit had used up its local envelopes, the shard's own went to the outbox, and the starts could overtake it.

**Fix.** A shard always receives its own envelope of a signal in the same command, whatever is left of the quota.

**Test.** `TestASignalPassesOverTheInstanceThatItStartsLater` in `internal/shard/signal_ids_test.go` fails without this fix, and `TestASignalPassesOverTheInstanceThatItStartsWhileALossIsRepaired` in `loss_repair_test.go` without the earlier one. The original command now holds.

**Cost.** None.

**Review.** An independent review read the fix, and repeated a lost signal that starts an instance. The repeat left one instance, which did not take the signal at its wait.
