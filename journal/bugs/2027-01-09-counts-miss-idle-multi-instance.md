# counts-miss-idle-multi-instance

- **Found by** the independent check of the views at 41c8fb7b.
- **How it showed.** A multi-instance's incident was resolved during a suspension. The instance and a search showed it as active, and the counts did not.
- **Cause.** The instance, the counts and the statistics of a definition each had a rule of their own for when a body counts.
- **Fix.** `countsAsRun` is the one rule. It gives a fact and a term of the index, and the tally asks the instance.
- **Test.** `TestAMultiInstanceWithoutItemsIsCounted`.
- **Cost and limits.** The index has a new format, and is rebuilt once. An older snapshot that has bodies in its pages is read whole at each load until it is saved again.
