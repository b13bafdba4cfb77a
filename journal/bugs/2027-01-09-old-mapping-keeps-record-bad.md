# An older version's mapping made a good record bad

**Found by** the independent check of the connectors at 7f921593.

**How it showed.** A record of 600 KB stopped its partition, although the latest version mapped one field of it.

**Cause.** One publication had the variables of all versions and groups, and only those of versions without instances were dropped if it was too large.

**Fix.** A group no longer publishes for another's processes. An older version whose variables are refused is left out, as one whose expression fails already was.

**Test.** `TestAnOlderVersionsLargeVariablesGetNoCallRefused`.

**Cost.** That version's waits [did not get the input](2027-01-09-older-version-misses-input.md), and nothing said so.
