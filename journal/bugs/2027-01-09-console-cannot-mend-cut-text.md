# The console could not change a text that ends in half an emoji

**Found by** the independent check of the connectors and the console at 7f921593. It was a regression.

**How it showed.** Saving such a variable was refused for a lone surrogate, although the API had stored it.

**Cause.** The console sends the old value in `expectedVariables`, which was judged like an id.

**Fix.** That member is judged like `variables`.

**Test.** `TestAValueThatCanBeStoredCanBeExpected` in `internal/gateway/rest`.

**Cost.** None.
