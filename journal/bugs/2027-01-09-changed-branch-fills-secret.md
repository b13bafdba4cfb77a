# A changed condition filled a secret into data

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** A secret's mark in a variable is replaced if the condition that chose that variable has changed before the job is done.

**Cause.** The guard followed only the branch that the present variables led to.

**Fix.** It follows all, and fails if one accounts for the text with fewer secrets. A name that an input or an entry hides says nothing. If both the condition and the data have changed, the call is the one that the model would make now.

**Test.** `TestVariablesThatHaveChangedOpenNeitherAPathNorASecret`.

**Cost.** None.
