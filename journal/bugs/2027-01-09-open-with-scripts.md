# Open bugs that a script shows

**Found by** the independent checks of 41c8fb7b. None has been fixed, and the causes were only read from the code.

**Test.** `TestOpenBugs` runs the script of the same name in `e2e/testdata/open`, whose first lines give the exact case.

## one-id-refused-for-other-instance

A request id that has resolved one instance's incidents, or suspended one process, gets 422 for another. Use a new id.

These requests are keyed by the id alone. Scoping them anew would make a repeat across the upgrade act twice.

