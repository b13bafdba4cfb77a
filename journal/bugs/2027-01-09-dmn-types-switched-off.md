# dmn-types-switched-off: a pattern on the source switched conversions off

**Found by.** The independent check of the interpreter at `41c8fb7b`.

**How it showed.** Input data of the type `date` stayed text in `years and months duration(born, …)`, so a child of ten was an adult. `duration(parcel.hold)` left all of `parcel` unconverted, and `number(trim(a))` was not recognized.

**Cause.** A regular expression looked for `number(`, `duration(` and `date and time(` in the source, and kept the first name after it.

**Fix.** The compiler reports each use of a name or a member, and whether it only feeds a conversion from text. Only what has no other use stays text. Leaving it as text for any such use would still make `number(a) + a` null, so a value with both kinds of use is converted, and spelled out again for the conversion. Always doing that would lose a spelling such as `1.000` for a thousand.

**Test.** `TestATypedValueSuitsEachOfItsUses` and `TestACellCanComputeAnAgeFromItsDate` in `internal/model/dmn`.

**Cost.** In a decision with typed input data or parameters, `number(x)` of a number is that number, and no longer null.
