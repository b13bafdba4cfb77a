# A call in an older version's format is refused

**Found by** the independent check of the connectors at 7f921593.

**How it showed.** It got 422 from the latest version's correlation key, although an older version's instance waited for it.

**Cause.** An input that the latest version cannot map is bad.

**Fix.** None, since this is meant. `connect` cannot tell an old format from a faulty call for a new instance, and to acknowledge that would lose it. The manual now says to pass such inputs over with an activation condition.

**Test.** `TestEachVersionHasItsOwnConditionAndVariables` shows that way.

**Cost.** None.
