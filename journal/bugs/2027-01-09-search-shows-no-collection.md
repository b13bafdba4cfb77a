# search-shows-no-collection: searches showed a stand-in

**Found by.** The independent check of the interpreter at `41c8fb7b`.

**How it showed.** While a multi-instance ran, searches and a task's variables showed its output collection as null.

**Cause.** They read the local variable that only absorbs writes to that name.

**Fix.** They read the collection itself, as expressions and jobs do.

**Test.** `TestASearchShowsAnOutputCollectionAsItGrows` in `internal/view`.

**Cost.** A search of that scope reads all the results so far.
