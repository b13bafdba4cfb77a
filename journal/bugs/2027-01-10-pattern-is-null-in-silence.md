# Patterns that work in Camunda gave null, in silence

- **Found by** the independent check of a46fcb10 against Camunda's FEEL library.
- **How it showed.** `^.{1,2000}$`, `\p{Alpha}` and all look-around gave null, `[a-z&&[^aeiou]]` gave another answer, and so did the zone `"UTC+8"`. A script stored the null and went on.
- **Cause.** Java's patterns went to Go's `regexp` unchanged, and any error became null.
- **Fix and cost.** See [Java's patterns](../2027-01-10-java-patterns.md).
- **Tests.** `patterns.txt` and `temporal.txt` in `internal/model/feel/testdata`, and `TestGeneratedPatternsAgreeWithTheOracle`.
