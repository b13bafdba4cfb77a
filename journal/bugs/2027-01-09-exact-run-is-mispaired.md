# An exact run ended before it started

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** After a modification starts an event subprocess again, millrace_elements has an exact run that ends before it starts.

**Cause.** The nth end was paired with the nth activation, although some runs have no activation.

**Fix.** Such an end counts as a run of its own. An element that has both kinds of run is not `exact`.

**Test.** `TestPostgresMendsTheRowsOfTheFirstRelease`.

**Cost.** None.
