# A search's items reflected more than its position said

**How it showed.** Under writes, a feed that began at the position of a search repeated events that the items already reflected, in about 2% of the rounds.

**Cause.** A search runs in steps. It took its position in the first, and read the instances as they were in later ones.

**Fix.** Before each step the search reads the commits since its position, and notes the version that each changed instance had then. It replays such an instance to that version. If that lies too deep in a long journal, the page ends before the instance. An instance that stops matching during a search may still be left out of it, and the feed then has that change.

**Test.** `TestItemsReflectNoMoreThanThePosition` in `internal/view/exact_test.go` fails without the fix. The original reproduction now holds.

**Cost.** A search of several steps reads the commit order, keeps an entry for each instance that changes meanwhile, and replays the changed candidates once more.
