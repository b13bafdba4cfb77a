# Open bugs that a script shows

**Found by** the independent checks of 41c8fb7b. None has been fixed, and the causes were only read from the code.

**Test.** `TestOpenBugs` runs the script of the same name in `e2e/testdata/open`, whose first lines give the exact case.

