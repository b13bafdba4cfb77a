# Open bugs that the checks of the fixes found

The independent checks at 5e338119 showed each on real processes. None has a test yet. The first and third also show at 41c8fb7b, and the others are regressions.

## Causes, by reading, and fixes to try

