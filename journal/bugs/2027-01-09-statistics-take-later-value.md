# statistics-take-later-value

- **Found by** the independent check of the views at 41c8fb7b.
- **How it showed.** Twenty runs that ended while `port` was Oslo counted under Bergen, which the next script set.
- **Cause.** A step's note read the indexed variables once, at the end of the step.
- **Fix.** The fold remembers what each write to the root scope replaces, and a note has each value with the milestone from which it holds. A live step and a recount use the same fold.
- **Test.** `TestARunCountsUnderTheValueWithWhichItEnded`.
- **Cost and limits.** The statistics have a new format, so each shard recounts once. A step keeps a reference to each value that it replaces after its first milestone.
