# signal-filter-misses-children

- **Found by** the independent check of the views at 41c8fb7b.
- **How it showed.** A search by business id and signal found no child, and so a batch's preview said 0.
- **Cause.** A root that the signal had missed was taken to have no children.
- **Fix.** Such a root may have children.
- **Test.** TestASearchBySignalGoesOnToTheChildrenOfARootThatItMissed.
- **Cost and limits.** Such a search asks all shards.
