# A poll that loses the race for the last job is never answered

**Found by** an independent check.

**How it showed.** In 8,000 trials without a fault, up to 30 polls had no answer after 15 s. A job stream that lost so stayed open and got no job again.

**Cause.** Of two fetches from one shard, the first took the last job and dropped the source. A tick looked for fetches only among the sources, and deleted the type's state. The second fetch then put its poll back into a line that no tick visited.

**Fix.** A type counts its own fetches and its question for a permit, and stays while it has any. Each poll also keeps it for 8 s. See [the rule of dispatch](../2027-01-10-dispatch-rule.md).

**Cost.** None.

**Test.** `TestAPollWhoseFetchOutlastsItsSourceIsAnswered` in `dispatch`. The simulation fails any run in which a poll goes unanswered.
