# A testament did not count in a newly founded group

**Found by** an independent check of disk recovery at 3db62d0f, in about half of idle new clusters.

**How it showed.** A node lost its data folder and kept its mark while a peer rebooted. Shards waited for an operator, although [that case](2027-01-09-lost-disk-beside-reboot.md) was to be mended.

**Cause.** Both peers had to know the testament's incarnation. But a founder takes its first without telling them, and two followers may never talk.

**Fix.** A peer that knows no incarnation does not speak against the first. Both store any later one before the replica runs under it.

**Test.** `TestATestamentHoldsBesideAPeerThatKnowsNoIncarnationYet` in `internal/raft/recovery`. Two exhaustive searches begin with such peers.

**Cost.** None.

**Later,** [testaments were removed](2027-01-09-stale-testament-on-former-machine.md).
