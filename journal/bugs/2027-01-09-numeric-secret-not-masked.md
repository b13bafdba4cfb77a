# A secret that came back as a number was stored

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** A secret of digits that comes back as a JSON number is stored unmasked.

**Cause.** Only strings were masked.

**Fix.** A number with a secret's value becomes `"***"`.

**Test.** `TestMaskingSparesWhatTheModelWroteAndFindsANumber`.

**Cost.** None.
