# Masking changed what the model wrote

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** A secret's value is masked in the names that the model itself gives to variables, so carrierRef is stored as ***Ref.

**Cause.** All names and strings of a result were masked.

**Fix.** The names and strings that the expression spells out are spared. Masking the reply first was rejected, because it changes what conditions see.

**Test.** `TestMaskingSparesWhatTheModelWroteAndFindsANumber`.

**Cost.** None.
