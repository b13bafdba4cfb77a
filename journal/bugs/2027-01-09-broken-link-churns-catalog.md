# One broken link made the catalog grow without end

**Found by** the independent check of replication and storage at 41c8fb7b.

**How it showed.** Two of five live nodes could not reach each other. They were given up 62 times in 110 s, and groups kept moving.

**Cause.** A node is given up on one neighbour's word, and joins again at once if it is alive. The neighbour repeated its word every second.

**Fix.** Each time that a node has had another given up, it waits four times as long before the next, until it hears from that one. Asking the catalog's leader for a second opinion would fail when the broken link is the leader's own.

**Test.** `TestOneBrokenLinkLetsTheCatalogComeToRest` in `internal/testing/sim` fails without the fix.

**Cost.** With the default, a link that stays broken for a year still costs about eight such rounds at each end. A node that then dies is given up in time only by its other neighbours.
