# A second spelling of a webhook's id skipped its login

**Found by** the independent check of the edges at 41c8fb7b.

**How it showed.** A call without credentials reached the element that asked for them.

**Cause.** Logins were compared only where the ids had the same source text.

**Fix.** They are compared by their values, once the ids are worked out.

**Test.** `TestTwoSpellingsOfOneIDMustHaveOneLogin`.

**Cost.** None.
