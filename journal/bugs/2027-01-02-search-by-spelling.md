# A filter on a variable compared how the JSON was spelled, so searches and batch operations missed equal values

**How it showed.** Of two instances with the port `Tromsø`, one written with an escape, a search and a cancellation each took one, and the total was called exact. `AT&T`, `10.0` and objects with another order of members were missed too.

**Cause.** Variables are stored as the client wrote them, and both the filter and the index worked on those bytes.

**Fix.** `variables.Canonical` gives equal values one spelling, and keeps every digit. The gateway applies it to a filter's operands, and the view to stored values before it compares or indexes them. What is stored and returned is unchanged.
A pattern is matched against that spelling too. In an object of more than 60,000 bytes it sees only the members that were written first.

**Test.** `TestAValueIsFoundHoweverItIsSpelled` in `internal/view`, with and without an index, and `TestAFilterGetsTheCanonicalSpellingOfItsValues` in `internal/gateway`. Both fail without the fix. The reproduction now finds and cancels both instances.

**Cost.** The index has format 4. A compared value that is not a plain string costs about 35 ns, and 8 to 50 ns a byte if it is long, which the meter is charged for. So comparing a list or an object of more than 2 MB with one of its own kind is refused as too costly.
An indexed value of more than 4 KiB that is not a plain string makes every search by an indexed value read its instance.

**Review.** An independent review read the fix, saw its test in `internal/view` fail with the comparison undone, fuzzed the canonical form for 40 s and ran the reproduction again. It held.
A third ran 1,176 searches on real nodes, for 22 values in their spellings, with four operators, three routes, an escaped name, and with and without an index. All were right.
