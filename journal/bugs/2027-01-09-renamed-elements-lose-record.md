# After two waits were renamed, an input reached only one

**Found by** the independent check of the connectors at 7f921593.

**How it showed.** Two parallel waits had a message each. Once a version had changed their ids, the second got nothing.

**Cause.** Any two elements that share no version passed for one, so a sibling's message counted as an alternative. A name that moved to a sibling did the same.

**Fix.** A message that a sibling gets is no alternative, and the mark of a taking names the element.

**Test.** `TestTwoRenamedWaitsBothGetACall`.

**Cost.** None.
