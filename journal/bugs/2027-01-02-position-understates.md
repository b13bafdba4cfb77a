# A search's items reflected more than its position said

**How it showed.** Under writes, a feed that began at the position of a search repeated events that the items already reflected, in about 2% of the rounds.

**Cause.** A search runs in steps. It took its position in the first, and read the instances as they were in later ones.

**Fix.** Before each step the search reads the commits since its position, and notes the version that each changed instance had then. It replays such an instance to that version. If that lies too deep in a long journal, the page ends before the instance. The index no longer tells whether such an instance matched, so it is examined in any case.

**Test.** `TestItemsReflectNoMoreThanThePosition` in `internal/view/exact_test.go` fails without the fix. The original reproduction now holds.

**Cost.** A search of several steps reads the commit order, keeps an entry for each instance that changes meanwhile, and replays those of them that it passes.

**Review.** An independent review cancelled instances in the middle of searches, which then left out what had matched at their position. That is mended as described, and `TestWhatMatchedAtThePositionIsFoundAlthoughItStopsMatching` fails without it.
