# A loop in a pattern ended early between two assertions

**Found by** an independent comparison with `java.util.regex`, on generated nests of repeated groups: 2 of 160,000 questions differed. No release has it.

**How it showed.** `extract("12ab", "(?:\\d(?=\\w)|(?<=\\d)[a-z]+)+")` did not give the one match `12ab`, and raised no error.

**Cause.** The reader gives as many [markers](../2027-01-10-java-patterns.md) at a position as a match can pass assertions there. For a loop that was the most of one alternative,
but one turn can end with an assertion where the next begins with another.

**Fix.** A loop counts those of two turns, and at most all that it has.

**Tests.** Two examples in `feel/testdata/patterns.txt`. A tenth of the generated patterns are now such loops.
