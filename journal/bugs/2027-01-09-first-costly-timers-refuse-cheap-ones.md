# Four costly instances at first still get a process's cheap starts refused

- **Found by** the independent check of the fix for [three](2027-01-09-three-costly-timers-refuse-cheap-ones.md). `954f2048` has it too.
- **Showed as** 503 for 2,736 of 3,000 cheap starts for one date on an idle node, behind four with a costly script after their timer. Behind three, all are taken.
- **Cause:** it takes four cheap rehearsals to outnumber four costly ones. Each needs a commit that sets a timer, and must wait until the costly ones have been paid for. The refusals begin before that, and then no timers are set.
- **Attempt:** "Try extra rehearsals without their rest" (07daabaf) admitted no more in the test, and made `TestRehearsalsTakeASmallShareOfTheLeader` fail. It was undone.
- **Test:** `TestFourCostlyInstancesAheadOfCheapOnes` is expected to fail.
