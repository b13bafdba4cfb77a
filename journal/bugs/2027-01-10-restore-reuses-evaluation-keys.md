# After a restore, a lost key showed another evaluation

**Found by** a reading of the manual of `a46fcb10`, and shown by an independent check on three real nodes, of that build and of this one.

**How it showed.** An instance evaluated a decision to `"lost"` after a backup, and to `"new"` after the restore. Both evaluations had one key, so a read by the first gave `"new"`.
The message subscription behind them got its lost key too. So did a local variable, which the manual had not admitted: `GET /v2/variables/{key}` gave another scope's.

**Cause.** Those keys are computed from the instance's key and the version of an event, and a restored journal goes on from the backup's version.

**Fix.** They now follow the rule for [the other keys](2027-01-09-restore-reuses-job-keys.md): an instance that is older than a restore or an accepted loss derives nothing more from its own key.
The event stores a new key. `decisionEvaluationInstanceKey` then has that behind its hyphen, in place of the version. Whatever is in the backup keeps its key.
A scope had a new key already, so its variables' keys are now hashed from that. Those change once, at the upgrade, in instances that were set back under an earlier release.

| option | why not |
|---|---|
| Put the restore's generation into the computed key | Two restores of one backup would need the cluster's id too, and the key has no bits left. A reader would also have to know which events are from after the restore. |
| Use the key of the element | An element that was active in the backup keeps its key, and may evaluate or subscribe only afterwards. |
| Let the versions of a journal jump | Readers of the feed rely on journals without gaps. |

**Cost.** Up to seven bytes in each such event of an instance that has been set back. No row is added, because no request finds its instance by these keys.

**Test.** `TestAnInstanceThatIsSetBackNumbersNoEvaluationOrSubscriptionAgain`, and `TestARestoreKeepsTheKeysOfVariablesAndUsesNoLostOneAgain`.
