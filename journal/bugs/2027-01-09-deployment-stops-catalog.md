# A small deployment stopped the catalog

**Found by** the independent stress check at 41c8fb7b.

**How it showed.** 300 processes that waited for one message with a long name became a log entry of over 16 MiB. The catalog then committed nothing while its leader kept the lead.

**Cause.** The entry was dropped as too large for a frame, so no follower ever got it. Its size grows with the product of processes and names, which no limit covered.

**Fix.** [Frames have no such bound any more](2027-01-09-large-step-blocks-snapshots.md). A deployment whose entry would exceed 32 MiB is refused with 413, since every node keeps it for good.

**Test.** `TestFramesOfEverySizeArriveWhole` in `internal/transport/tcp`, and `TestADeploymentWhoseEntryIsTooLargeIsRefused` in `internal/testing/sim`.

**Cost.** A cluster of one node used to accept such a deployment.
