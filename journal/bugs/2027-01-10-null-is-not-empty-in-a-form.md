# A form showed a null as empty, but computed with null

**Found by** [an independent check](../runs/2027-01-10-check-of-the-console.md), before it was released.

**How it showed.** A task had `reduced: null`. Its checkbox was clear, yet a required field that `not(reduced)` should hide was shown, and stopped the completion. With `title: null`, `title + name` was stored as null.

**Cause.** [The one set of values](../2027-01-10-one-set-of-values.md) gave a field its empty value only if its variable was missing.

**Fix.** A null counts as missing. So a text, list or checkbox that an expression names is stored empty in its place. Other nulls stay.

**Cost.** The release left such a null as it was.

**Test.** "a null is as empty to expressions as its field shows it" in `console/test/one-set.spec.ts`.
