# A journal's time can be a few milliseconds ahead

The simulation found this at `48a2538c`, and it is still open. It is not known whether `7db3989f` has it too.

**What happens.** A client saw two events 4 ms before the times that they were stamped with. P5 allows one.

**Cause.** A trace of the nodes' intervals shows the keeper's upper bound 5 ms ahead of the wall clocks, and falling by only 30 µs a second.
Once the lower bound had passed those clocks too, `Interval.towards` raised it by 230 µs a second, to meet the upper one.
That keeps writes from waiting, but it also shortens the wait that had hidden the lead. After 15 s the whole interval was 4 ms ahead.

**Left to try.** Never raise a lower bound that has passed the wall clocks. Then measure what writes wait after a step back, which is what the rule is for.

**Test.** Seed 1000000356 of `TestSeeds` is expected to fail. It needs a script of its own, since any change to the keeper changes that run.
