# One very large job kept workers on other nodes from all later ones

**Found by** the independent stress check at 41c8fb7b.

**How it showed.** Escaping made a user task's job larger than 16 MiB. Polls through other nodes got 504, and never the jobs behind it.

**Cause.** The reply was dropped as too large for a frame, the fetch was abandoned, and the job was first in line again.

**Fix.** [Frames have no such bound any more](2027-01-09-large-step-blocks-snapshots.md).

**Test.** `TestFramesOfEverySizeArriveWhole` in `internal/transport/tcp`.

**Cost.** None of its own.
