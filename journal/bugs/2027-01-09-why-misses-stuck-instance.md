# why-misses-stuck-instance

- **Found by** the independent check of the views at 41c8fb7b.
- **How it showed.** A business id was called completed although an older instance had an incident.
- **Cause.** The ten newest instances were read in any state.
- **Fix.** The search is for active ones, and only if a whole answer has none for the newest.
- **Test.** TestWhyFindsTheActiveInstanceBehindManyThatHaveEnded.
- **Cost and limits.** A second search if all have ended.
