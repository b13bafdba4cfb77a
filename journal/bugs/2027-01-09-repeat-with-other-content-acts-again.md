# A repeat with other variables acted again after a renaming

**Found by** the independent check of the fixes at d4478482.

**How it showed.** A call with a message id started a second instance if a header or the clock was in its variables.

**Cause.** A derived id counted only with equal content, although within one version the id alone decides.

**Fix.** It also counts if both versions have the same key and condition.

**Test.** `TestAMessageIDHoldsAcrossARenamingWhateverTheContent`.

**Cost.** None.
