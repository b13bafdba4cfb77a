# An event that a migration added took another webhook's call

**Found by** seeds 613 and 1138 of the connectors' random test, once it checked order in all seeds. `a46fcb10` has the same code.

**How it showed.** An instance of a version without the event was migrated to an older one, whose event listens to another webhook. That took a buffered call which its connector had never accepted.

**Cause.** A migrated element gets what it would have got in the instance's former versions. That was also asked of a version which had no such element.

**Fix.** Only a former version that has the element, with a connector, counts.

**Test.** `TestAnEventThatAMigrationAddsGetsNoEarlierCallOfAnotherWebhook`.

**Cost.** None.
