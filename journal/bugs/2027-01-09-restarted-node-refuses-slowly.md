# A node that has just started refuses slowly

**Found by** the check of the promises at 8140fc2f, with seed 99101.

**How it showed.** Two of six nodes had been dead for 9 s. A node that had restarted 1.5 s before took 5.5 s to answer 503 for their shard, where the guarantees allow a second. It was one request, and nothing was lost.

**Cause.** It was not traced. The refusal came 7 s after the node's start, so the node probably counts an outage only from then. In the simulation the catalog is down too, and such a node waits the whole 7 s to hear what is deployed.

**Still open.** No fix was tried, and earlier releases were not compared.

**Test.** `TestANodeThatHasJustStartedRefusesAtOnceWhatHasLongBeenDown` is expected to fail. It shows the case of the simulation.

**Cost.** None.
