# A shorter dedup window made earlier starts take effect twice

**Found by** an independent check of `7db3989f`.

**How it showed.** Twenty starts were acknowledged under 24 hours, and the window was set to a minute. Once their instances were gone, all twenty repeats made a second instance.

**Cause.** An instance's ids are scheduled for deletion when its journal goes, and that went by the window of that moment.

**Fix.** A shard remembers each value that it has lowered, and until when that held (`internal/shard/state/settings.go`). Every end that is worked out later than its thing was stored comes from there: that of an instance's ids and its awaited result, of a renewed message, of a child and of a tombstone.
Storing the end with each instance would have made every row larger. Delaying the whole change until the old value has run out would have kept later requests' data for too long.

**Cost.** `Meta` has up to eight former values. Beyond that, the oldest two merge, which keeps more than is owed. A value that was lowered under cluster version 4 is not known.

**Test.** `TestAShorterDedupWindowKeepsTheIDsOfEarlierStarts` in `internal/shard`.
