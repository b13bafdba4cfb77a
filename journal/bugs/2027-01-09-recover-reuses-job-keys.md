# After an accepted loss, a live instance handed out its lost keys again

**Found by** the independent check of the operator's tools at 41c8fb7b.

**How it showed.** After `recover --gone --accept-data-loss`, a late worker completed a job of another type.

**Cause, fix and cost** are those of [restore-reuses-job-keys](2027-01-09-restore-reuses-job-keys.md).

**Test.** `TestAnInstanceThatIsSetBackUsesNoKeyAgain/loss` in `internal/shard`.
