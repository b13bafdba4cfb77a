# A stopped worker left a poll open

**Found by** the independent check of the clients at 41c8fb7b.

**How it showed.** Later jobs were leased to nobody.

**Cause.** A failed poll was sent again after the worker's context had ended, and the worker did not allow for the node's shortest wait.

**Fix.** A worker that is stopping makes no further attempt, and listens for as long as a node can hold its poll.

**Test.** `TestAWorkerThatIsStoppingDoesNotPollAgain` in `client`.

**Cost.** Stopping beside a silent node takes 0.4 s longer.
