# `AssertVariable` rounded long numbers

**Found by** the independent check of suspected losses at 41c8fb7b.

**How it showed.** It passed for another number of 18 digits.

**Cause.** Numbers were read as float64.

**Fix.** Whole numbers are compared exactly.

**Test.** `TestLongNumbersAreComparedByEveryDigit` in `millracetest`.

**Cost.** None.
