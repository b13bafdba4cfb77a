# An upload after a restore was acknowledged and not stored

**Found by** an independent check, on real nodes.

**How it showed.** A restore brought back the row of an erased document. A new upload of the same file got 201, and the download went on getting 409.

**Cause.** An upload that met an equal row was answered from that row alone.

**Fix.** It now looks for the object too, and without one gets the download's 409, which says to delete the document and upload it anew.
Writing the object again was rejected by argument: after a deletion that came meanwhile, a crash would leave erased bytes that no shard lists.

**Cost.** A repeated upload reads the row and opens the object, so it fails while the store does.

**Test.** `TestAnUploadIsNotAcknowledgedByARowWhoseObjectIsGone` in `internal/gateway/documents`.
