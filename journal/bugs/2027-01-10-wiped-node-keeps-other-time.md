# A wiped node brings the time of a split brain into its cluster

**Found by** a [review of changed tests](../runs/2027-01-10-review-of-checkers.md), in the simulation. No release has it, and it was not tried on real nodes.

**How it showed.** Two nodes that had been given up went on by themselves for 40 s, met the survivor, stopped, and rejoined on empty data folders.
Their intervals then missed the survivor's by up to 0.25 ms, at 2 of 36 seeds. For as long as that lasts, requests on different shards can get times in the wrong order.

**A wrong guess.** It was first put down to the two catalogs, and the script stopped comparing intervals. But the comparison already left out nodes that may stop, and it failed only when one catalog was left.

**Cause.** A node saves its interval beside its marks, which a wipe leaves. Each side's keeper had narrowed the same era in its own way.

**Fix.** A node whose log has no group deletes its saved interval.

**Test.** `TestGivenUpNodesStopWhenTheyMeetTheSurvivor`, with seed 11 of "they deploy".

**Cost.** Such a node has to hear the time from another, as after a reboot.
