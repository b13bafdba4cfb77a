# A node with one link left had its healthy neighbours given up

- **Found by** an independent check of a3824be2, which caused it.
- **How it showed.** One of nine real nodes was cut off from all but one of the others. It had five healthy nodes declared dead, which then joined again. The build before had only that node given up. No data was lost.
- **Cause.** Any node could give up a neighbour while the catalog answered it, and one link is enough for that.
- **Fix.** A node that leads nothing must also hear at least half of its neighbours.
- **Cost.** After most of a node's neighbours have really died, it leaves them to their other neighbours, or to a node that leads, as before a3824be2.
- **Test.** `TestANodeThatHearsOnlyOneOtherGivesNobodyUp` in `internal/testing/sim`.
