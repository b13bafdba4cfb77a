# The second of two variables that begin a URL was not escaped

**Found by** the independent check of the connectors at 5e338119.

**How it showed.** `=base + id` sent `DELETE /parcels/../accounts/7`. 41c8fb7b escaped it.

**Cause.** Both divisions of the text gave all of it to one part, and so agreed.

**Fix.** If two computed parts come before any other text, the variables must divide the URL. An empty secret is no text.

**Test.** `TestTheVariablesSayWhereTheFirstOfTwoEndsInAURL` and `TestNullItemsSelectionsAndHiddenVariablesMakeAURL`.

**Cost.** Such a job fails if those variables have changed.
