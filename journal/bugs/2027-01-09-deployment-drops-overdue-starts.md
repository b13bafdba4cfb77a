# deployment-drops-overdue-starts

- **Found by** the independent check of a record of requests at 4b37015e.
- **How it showed.** A process started each second. Its shard was down for 8 s, and a new version with the same cron was deployed meanwhile. Those 8 occurrences started nothing.
- **Cause.** The catalog named only the latest version, and the shard replaced its schedule whatever that still owed.
- **Fix.** An occurrence belongs to the version that was the latest at its due time. The catalog lists each version's time as the latest, and a shard goes through those in order. It does not go on while it owes an occurrence. Deleted versions are left out, so an operator can still end a backlog.
- **Test.** `TestEachVersionFiresTheOccurrencesOfItsTimeAfterAnOutage` in `internal/testing/sim`.
- **Cost and limits.** A schedule has a new field. A new version's timers wait for the old one's backlog. After an accepted loss, the times that had ended before it are left out, because the shard may have fired them. A version that an earlier build passed over can fire after the upgrade, if no later version has had a timer start event.
- **Still open** as new-schedule-waits-for-old: that wait has no bound. `TestANewVersionsTimerStartDoesNotWaitForTheBacklogOfTheLast` is expected to fail.
- **A failed attempt.** "Try to let a replaced version work off its timer starts apart" (db7c3f0e) gave each replaced version a row of its own. The wait ended, but in that commit's test the new version's first occurrence fired before an hour of older ones. The guarantees promise that missed occurrences fire in order, so it was reverted.
- **What is proved.** If the new version has missed an occurrence too, that promise puts it behind the backlog, and its later ones follow it. One that is deployed after the outage could pass without breaking the promise's words. It waits no longer than the same process would have without a deployment.
