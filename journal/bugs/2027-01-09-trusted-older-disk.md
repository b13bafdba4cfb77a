# A trusted disk that is set back goes unnoticed

**Found by** the exhaustive search of disk recovery, and listed by the audit of the documents at 41c8fb7b.

**How it shows.** Under `--trust-disks` or `--trust-state-dir`, A and B acknowledge writes while C is down. A dies, B's whole machine reboots on a copy from before those writes, and C returns. B and C go on without them.

**The limit.** In another history A dies and B loses power at the moment of the copy. B and C have the same files in both, and hear nothing from A. The one purpose of those flags is that B and C go on in that history, so they do in both.
Without the flags they [wait in both](2027-01-02-reboot-beside-dead.md), which is the default.

**Test.** `TestATrustedDiskThatIsSetBackGoesUnnoticed` in `internal/testing/sim` shows the loss under each flag, and none by default.

**The independent check of the proofs at 45e0d0f3**, by reading. It holds.
