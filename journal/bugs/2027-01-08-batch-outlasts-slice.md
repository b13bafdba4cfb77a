# A batch of deliveries took twenty times its slice

**How it showed.** `TestALoadDelaysNoBystander` failed for 5 seeds of 24 with costly signals beside costly timers. A light process's requests took up to 457 ms on the simulation's slow nodes.

**Cause.** A delivery to an instance that has paused joins its queue. At the end of the command each such family got a turn, up to a bound that is the same on every machine. One batch with a slice of 51,000 units of work cost 1,036,000.

**Fix.** Those turns share one more slice, and the rest go on in their process's own flow. By itself that failed 6 seeds of 48 in another way: signals piled up in the queues, which the long batches had drained, and got 504.
With [admission counting that wait](2027-01-02-unfit-signals-accepted.md), all 48 pass.

**Test.** That one. The clients of `hold_load_test.go` now repeat a signal that is refused, where they required none to be. They must get as many acknowledged as before.
