# A restore dropped entries of the audit log

**Found by** an independent check of the operator's tools at `7db3989f`.

**How it showed.** After a promotion, `millrace audit` no longer listed full backups, or the accepted losses of the catalog.

**Cause.** A restore clears the fields of a change that concern only the old cluster, and the audit log knew those entries by them.

**Fix.** A change whose description the clearing would alter keeps that description. Entries that an earlier release has dropped stay gone.

**Cost.** `Change` has a new field.

**Test.** `TestTheAuditLogOutlastsRestores` in `internal/cluster/catalog`.
