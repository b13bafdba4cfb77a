# A version that got an instance again was not served

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** An older version that gets a new instance, as from a bound call activity, is not served for up to 30 s, so its records are dropped and its webhook gives 404.

**Cause.** Only versions that the last census had seen got messages.

**Fix.** Every version's waits get them. An input that only a version without instances takes is refused only after a new census. See [the decision](../2027-01-09-connectors-across-changes.md).

**Test.** `TestAVersionThatGetsAnInstanceAgainIsServedAtOnce`.

**Cost.** A further message for each old version whose message differs.
