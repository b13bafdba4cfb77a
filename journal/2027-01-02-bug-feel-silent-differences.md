# A name with a keyword in it gave null, and some cases of the DMN TCK differed from Camunda's library

**How it showed.** `days in weekend` was read as a test of `days`, although the file declared that name. Rounding took a null scale for zero, and had other bounds of the scale than DMN has. Years outside 0 to 9999 and huge durations give null.

**Cause.** The parser knew no names. Dates are kept to the years that ISO 8601 writes with four digits, and durations to 10^15 seconds or 4 × 10^8 months.

**Fix.** The parser knows the names in scope that have a keyword in them, and takes the longest, as DMN says. A null scale gives null, and a scale may be from -6111 to 6176.

**Still open.** Distant years and huge durations. The parsing and printing of dates, the arithmetic of timers and the overflow checks of periods all rely on those bounds. Widening them has not been attempted. The TCK has not been run again.

**Test.** The new lines in `syntax.txt` and `numbers.txt` of `internal/model/feel/testdata`, and the script `names_with_keywords` of `internal/model/dmn`, fail without the fix. `TestDistantYearsAndHugeDurations` is expected to fail.

**Cost.** A decision that can read more than 32 names with a keyword in them is refused.
