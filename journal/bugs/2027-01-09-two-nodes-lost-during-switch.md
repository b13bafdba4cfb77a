# two-nodes-lost-during-switch

This is the same fault as upgrade-recover-empties-shards, whose [entry](2027-01-09-upgrade-recover-empties-shards.md) has how it showed, the cause, the fix and the tests.
