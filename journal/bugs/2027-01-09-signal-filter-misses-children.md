# signal-filter-misses-children

- **Found by** the independent check of the views at 41c8fb7b.
- **How it showed.** A search by business id and signal found no child, and so a batch's preview said 0.
- **Cause.** A root that the signal had missed was taken to have no children.
- **Fix.** Such a root may have children, if its model can call any. The first fix asked all shards for every such root, although the manual promises one shard for a root that cannot.
- **Test.** TestASearchBySignalGoesOnToTheChildrenOnlyOfARootThatMayHaveAny.
- **Cost and limits.** The root is read even if the signal has missed it.
