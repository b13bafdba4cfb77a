# Uploads filled the data disk

**Found** by an independent check. Four uploads of 190 MB took 533 MB of free space to nothing, and other starts were refused.

**Cause.** The spool never looked at the free space.

**Fix.** Each write to a spool claims its bytes from the node's [account](../2027-01-10-account-of-free-space.md), and leaves one and a half reserves.

**Cost.** One `statfs` for each write. On a disk with less than that free, uploads get 503.

**Test.** `TestAnUploadLeavesTheDisksReserveAndWhatCopiesHaveClaimed`.
