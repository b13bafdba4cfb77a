# A changed variable let an id into a URL unescaped

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** An id with a path in it goes into a URL unescaped if the variable is changed before the job is done.

**Cause.** The guard believed one present variable that fitted a part of the text.

**Fix.** It compares the ways in which the text fits. If they differ, the present variables must account for all of it, or the job fails. So does a URL that does not fit its model.

**Test.** `TestVariablesThatHaveChangedOpenNeitherAPathNorASecret`.

**Cost.** Some harmless changes fail a job too.
