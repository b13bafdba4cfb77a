# Version 4 on separate machines

Date: 2027-01-10

## The questions

These were written before the machines were started. One machine cannot answer them: its loopback has no delay, its cores have one speed, and these nodes do not fit on it.

1. What are the score and the capacity of 48 two-core machines, as shares of those of twelve beside them? The goals are 90% and 92%.
2. With one of the 48 at a third of its speed and three times the score offered, does goodput stay above 80% of the capacity, with no timer over 5 s late, and is all normal 10 s afterwards?
3. What do twelve eight-core machines score, beside `a46fcb10` on the same machines? The goal is 2,000 for each core.
4. Are the timers of the peak night within 2.5 s on 400 machines? The only figure is from cluster version 2. The 48 rehearse it, and the 400 are started only if that passes.
5. Does any rate keep a p99 of 100 ms on those 400?
