# A reply that had only been overtaken was given up

**How it showed.** `TestCallsThatOvertakeEachOtherNeedNoSecondAttempt` failed with seed 3 once the passing of leases had shifted the simulation's schedule. `7db3989f` fails it with 2 of 60 seeds.

**Cause.** After a lost frame, the router gave an attempt up as soon as the leader said that it had answered, so that the next one went while a flapping link still worked.
A frame that has been overtaken looks lost until it comes, and it may have that very answer. The request was then in doubt, and logged twice. No answer was wrong.

**Fix.** The router waits 12.5 ms first. All 60 seeds pass. That is the cost for each reply that is really lost.

**Test.** The same test, unchanged.
