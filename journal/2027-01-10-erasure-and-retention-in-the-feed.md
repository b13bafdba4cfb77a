# Erasure and retention in the feed

2027-01-10. Status: in use.

## The problem

The feed has no events of its own. It joins the change log with the journals, so it lost events whenever either half went first.

- An erasure took the journal. A user cancelled and erased 64 shipments beside a healthy exporter. The engine then had 40 active ones, and the export 100, with their variables. `millrace_daily` counted 4 cancellations, and no loss was flagged.
- Retention took the change log after 7 days, even for an instance that was still active.

## Erasure

| Option | Verdict |
|---|---|
| Keep the journal without its variables until the retention is over. | Readers would have no gaps. But erasing is also how an operator gets disk space back, and rewriting a long journal is unbounded work. |
| Wait with the erasure until the readers have passed. | Nodes do not know their readers. |
| Give only an event `INSTANCE_ERASED` with the final state. | A reader that is behind would still miscount starts and ends, and one that does not know the type would keep the instance active. |
| **Keep a tombstone, and give from it the first event, the last and the erasure.** | Chosen. Counts of instances no longer depend on when a reader reads. Those of elements and incidents still do. |

The tombstone has the state, three times, the actor and the definitions with their last versions. It has no business id, since that may be what was erased.
The definitions let a reader of some processes be judged as it would have been by the journal. One from whose processes the instance was migrated away has its early variables, so it gets the erasure too, but not the state.
The old row that marks an erasure could not serve, because it goes when the journal would have, which may be a second after the erasure. The tombstone goes with its change.

PostgreSQL keeps the rows and a list of their harmless members, so a member that is added later is dropped by default. Deleting the rows would falsify the reports again.
The business id stays there, because reports join by it. Kafka cannot change a record. Compaction by instance and version could, but consumers rely on the key being the instance's, so they get the event and the manual says what remains.

## The filter of an erasing batch operation

A hash cannot stand in for the filter while the operation runs, because filters have patterns. So each shard redacts its plan when its part ends, and no reply shows it even before.

That has a trap. A repeat or a later order spreads the plan that it reads back, to any shard that lacks it, and a redacted filter selects far more. So a redacted plan is marked, and a shard that gets no other fails its part.
A repeat of the request brings the values again, and so still completes the operation.

The manual advises cancelling before erasing, and the cancellation has the same address in its filter. Redacting every ended operation would be simpler, but would take a documented member from operations that erase nothing.
So an erasure also redacts the ended operations that share one of its values, among the newest 500 and within one entry's budget. The 64-bit fingerprint of the request stays, for repeats. No route shows it. Logs and audit lines had only keys.

## Retention

| Option | Verdict |
|---|---|
| Keep the log back to the oldest instance. | One instance that lives for a year would keep every change of that year. |
| Let a reader that is behind walk the instances, and take their events by time. | It costs writes nothing, and would also bring what earlier releases have trimmed. But commits share milliseconds, and no cursor has a time, so it cannot be exact. The events would have no commit, which exports need after a restore. |
| **Drop a change only once its instance is gone.** | Chosen. Cursors, commits and order stay as they are. |

A gap takes the place of dropped changes, so that a cursor inside a commit still means the same, and a page reports a loss only if it passes one. A gap does not say whose change it was, so a reader of other slots or processes is told of a loss too, as it was before.

The price is at the end of a change's life. Trimming used to delete rows unread, and now reads each and looks its instances up. Rows that are left are visited again after pauses that double, so an instance of a year costs six visits.
Sweeping 100,000 ended instances and their 200,000 changes took 1.06, 1.20 and 1.16 s at a46fcb10, and 1.14, 1.37 and 1.13 s now, run alternately on one shard with its files in memory. A cold disk was not timed.
