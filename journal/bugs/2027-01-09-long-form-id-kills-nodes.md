# long-form-id-kills-nodes: a form id had no limit

**Found by.** The independent check of extreme use at `41c8fb7b`.

**How it showed.** A few starts whose user tasks took a form id of 1 MB from a variable took nodes far beyond their memory budget, and did so again after each restart.

**Cause.** The id became the name of a wait and part of rows' keys, which no limit counts, and was not checked as other names are.

**Fix.** An id of over 256 bytes is an incident.

**Test.** `TestAFormIDFromAVariableIsAName`, and `FuzzEntryIsBounded`, which now multiplies long names and migrates wide instances.

**Cost.** None. Waits with such ids that are stored already stay until their look-ups fail.
