# A name with a keyword in it gave null, and some cases of the DMN TCK differed from Camunda's library

**How it showed.** `days in weekend` was read as a test of `days`, although the file declared that name. Rounding took a null scale for zero, and had other bounds of the scale than DMN has. Years outside 0 to 9999 and huge durations gave null.

**Cause.** The parser knew no names. All dates and durations had the bounds that timers need.

**Fix.** The parser knows the names in scope that have a keyword in them, and takes the longest, as DMN says. After a dot it knows the members of earlier contexts and of required decisions. A null scale gives null, and a scale may be from -6111 to 6176. A year may have a minus and nine digits, and a duration may span all those years. Only timers keep to the years 0 to 9999.

**Test.** The new lines in `syntax.txt`, `numbers.txt` and `temporal.txt` of `internal/model/feel/testdata`, and the script `names_with_keywords` of `internal/model/dmn`, fail without the fix. `make test-feel` compares the former with Camunda's library. The TCK itself has not been run again, so cases of other kinds than these may still differ.

**Cost.** A decision that can read more than 32 names with a keyword in them is refused.

**Review.** An independent review tried some thirty expressions at the new bounds, ran the fuzz tests and the comparison with Camunda's library, and found no overflow. A declared name after a dot was still read as a test, and an input that a decision did not require turned `smoker or drinker` into a name that gave null; both are mended, with new examples. The TCK was not at hand, and was not run.
