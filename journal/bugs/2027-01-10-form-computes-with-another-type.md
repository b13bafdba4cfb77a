# A form showed a number, but computed with a text

**Found by** [an independent check](../runs/2027-01-10-check-of-the-console.md), before it was released.

**How it showed.** A task had `price: "5"`. Its number field showed 5, yet `price * qty` was stored as null, where the release stored 25. So was `"ZIP " + zip`, with a number in a text field.

**Cause.** [The one set of values](../2027-01-10-one-set-of-values.md) gave expressions an untouched value as the task had it, and not as its field had converted it.

**Fix.** The rule [for nulls](2027-01-10-null-is-not-empty-in-a-form.md) holds for types too: a value that an expression names is seen and stored in its field's type, with all its digits. One that the field cannot show stays as it is. A null in place of the object around a field now counts as missing as well.

**Cost.** The release computed with the converted value, but kept the variable. Now its type changes, even if the field is hidden or read-only, or only a template names it.

We first turned a number in a text field into text too. But many forms only display a number in such a field, and a later gateway on `amount > 100` would then have failed unseen. So it stays a number, and `"ZIP " + zip` needs `string()`, which the form shows at once.

**Test.** "a value of another type is to expressions what its field shows" in `console/test/one-set.spec.ts`.
