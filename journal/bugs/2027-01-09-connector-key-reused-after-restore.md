# After a restore, a connector sent another call under a lost call's Idempotency-Key

**Found by** the independent check of suspected losses at 41c8fb7b.

**How it showed.** A service took ten refunds for repeats of ten lost shipments, and made none.

**Cause.** The header is a hash of the job's key, and [that key came again](2027-01-09-restore-reuses-job-keys.md).

**Fix.** Jobs no longer get lost keys. Hashing the element in place of the job would not do: the same element may call with other variables after the restore.

**Test.** `TestAnInstanceThatIsSetBackUsesNoKeyAgain/restore` in `internal/shard`.

**Cost.** A call whose job was created in the lost time goes out again under a new key, even if it is the same call. A job that the backup has keeps its key.
