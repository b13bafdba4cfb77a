# A check of the fixes to halts, wrong answers and clients

An independent check ran real nodes of `7db3989f` and of the build after `cd253587`, on a machine that was heavily loaded.

## What was found

| Find | Caused by | State |
|---|---|---|
| A deletion, a suspension by key or a batch migration that named no tenant was not known as a repeat after the upgrade. It acted again, or got 404 or 422. | `51f91507` | [mended](../bugs/2027-01-09-repeat-names-other-tenants.md) |
| A POST that was answered with `OK` or a blank line as JSON was made three times and raised an incident, even if the model mapped only the status. | `cd253587` | [mended](../bugs/2027-01-10-broken-json-reply-gives-nulls.md) |
| Uploads side by side could go back to the frozen node that they had just left. | left by `404395d3` | [mended](../bugs/2027-01-10-go-documents-never-fail-over.md) |
| A held throw that the release has migrated and then put in a snapshot still sends the variables that the target version names. That was a whole customer record. | the release | open, as [the fix](../bugs/2027-01-10-migrated-job-gets-wrong-secret.md) says |

## What held

- **The three halts.** Each halted cluster served again with two nodes upgraded, beside one that ran the release, and switched to version 5 with the third. Every instance was there.
  The halts by a collection and by marks were also caused while one node was already upgraded. Repeats then took effect once, and a backup verified.
- **The crash before the switch.** Six upgrades under a flood of messages ended no node. With the release in the place of `millrace-v4`, a node exited in the first.
- **The release's data.** Searches by signal, statistics and the feed gave the same answers after an upgrade, a restart, and restores of a backup from before and from after.
  Old cursors reported no loss. Eight migrated jobs got the secret that they named, and nine filters on jobs in every state gave the release's answers.
- **Signals.** A search found exactly their instances through two months of a moved clock, with erasures and expiry in between.
  Once the release had forgotten three signals with their hour, and found none of their instances, the upgrade and both restores found them all again.
- **Bulk updates** changed jobs in a back-off, with an incident, with a thrown error and in a suspended instance. A deliberate repeat over REST renewed an expired message.
- **The original scripts** of 15 wrong answers and of five bugs of the clients hold. So does that of [longer-retention-drops-erasure](../bugs/2027-01-10-longer-retention-drops-erasure.md), which now has a test.

## The changed tests

| Test | Verdict |
|---|---|
| `internal/shard/segments_test.go` | Its model is still exact in both directions. The old one let a lower retention take back a raise, which is the bug. |
| The shard's script `call_spread` | One second passes after the change of the setting, and every expected line is the same. |
| `client/methods_test.go`, and the REST and Zeebe scripts for keys | They expect one more look-up and a scope, which is the fix. No script could show the repeats across the upgrade. |
| `e2e/views_test.go` and the REST script `views` | Sorted pages now ask for partial answers, and their assertions are the same. The refusal has a test of its own. |
| The REST script `operators` | It refuses `COMPLETED` instead of `FAILED`, since failed jobs are now updated. |
| `e2e/upgrade_test.go`, `e2e/stored_data_test.go` | They name the next program, and have more data. |

Without the rule on owed tombstones, both of its new tests fail.

## Leads that are left

- The wait for an overtaken reply was only read, and its one simulated test run. No real link reordered frames.
- A client that closes its sending side after an HTTP request counts as gone, so its repeat would never renew a message. That was only read, and no renewal was tried over gRPC.
- A reply of the type `text/json` that is not valid is stored as text, though a webhook refuses such a body. A token that is joined from variables, or set with the whole `authentication`, is still masked in results.
- The recount was not tried on a large shard, or during a split. Replay's new comparison met no new candidates.
