# A primary on NFS went on for 25 s after a promotion

**Found by** an independent check, with a FUSE mount that remembers missing names.

**How it showed.** The primary acknowledged about 200 starts later than 4 s after the promotion.

**Cause.** It looked for the claim by opening its name, and NFS remembers for up to a minute that a name is missing.

**Fix.** In a folder it lists the names, for which NFS asks its server. In S3 it still asks for the one object, which costs less. It is also [told directly](2027-01-10-cut-off-primary-loses-writes.md).

**Cost.** A listing of about five names every 2 s.

**Test.** `TestAClaimIsSeenThroughACacheOfMissingNames` in `internal/storage/backup`. No real NFS server was tried.
