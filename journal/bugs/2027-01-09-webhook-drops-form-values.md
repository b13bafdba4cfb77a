# A webhook dropped values of forms and queries

**Found by** the independent check of the edges at 41c8fb7b.

**How it showed.** 200 for a call of which repeated, malformed or Latin-1 fields were lost.

**Cause.** Only the first value was kept, and errors were discarded.

**Fix.** A repeated field is a list, a semicolon is text, and the rest is refused.

**Test.** `TestNoFieldOfAFormOrAQueryIsDropped`.

**Cost.** A model that relied on the first of several values now gets a list.
