# A wait that was mapped to its sibling got no calls at all

**Found by** the independent check of the connectors at 1fc72a67. The fix of migrated-wait-takes-siblings-input had caused it.

**How it showed.** A wait was migrated from one catch to the next, and kept the first's message. Neither webhook reached it, where the first had before.

**Cause.** Its former connector was now a sibling's, and so was left out.

**Fix.** If a message names only siblings, the wait goes by those.

**Test.** `TestAWaitThatIsMappedToAnotherElement`.

**Cost.** None. Its new webhook [still does not reach it](2027-01-09-migrated-wait-loses-its-route.md).
