# A fence hides that a node has run on a spare machine

**Found by** reading, and shown in the model of disk recovery. It has not been tried in the simulation or on real nodes.

**How it shows.** C is down. B stops as planned, which leaves a fence, starts on a spare machine, and commits writes with A. B then returns to its former machine, whose mark still matches its disk, and A is wiped.
When C is back, the three go on without those writes. Two disks are bad, so they should wait.

**Cause.** A fence excuses C from storing B's new incarnation, so only A knows of it. B's former disk then passes for a witness.

**Still open.** A replica whose disk has a fence could distrust its mark, as one with an arbiter does. That is untried.

**Test.** `TestAFormerMachineBesideAWipeForgetsNothing` in `internal/raft/recovery` is expected to fail. Without the fence it loses nothing.

**A second lead.** A search with `budget{elections: 2, badDisks: 1, spares: 1, fences: 1}` ends in a loop in which a fenced replica rebuffs the returned one again and again, until the model's terms overflow. We have not judged that.
