# A check of the fixes to erasure, quotas and a clerk's searches

An independent check of `7919b15a`, `0eb47854` and `9f4c9c0c` to `779690ab`. The outages had five real nodes, of which two were killed, so that 8 of 20 shards had no quorum.

## Found

- **[erasure-strips-late-waits](../bugs/2027-01-10-erasure-strips-late-waits.md)**, a loss that `9f4c9c0c` had caused. All 13 late waits lacked their variables, and none of 11 did without the erasure.
  It is mended by undoing that part of the commit, after which 33 of 33 had them in two runs.
- **ledger-outage-refuses-early**, which is open. While the shard of a tenant's ledger is down, each shard multiplies its own growth by the inverse of its share. Ten tenants each stored one instance of 300 kB under
  a quota of 3 MB, and 19 and 9 of 600 later starts were refused as over the quota, in two runs. None was without the outage. The release refused 33 with all nodes up, so this is a rest of the old bug.
  Counting the growth only once would let a tenant overshoot by its headroom on every shard.

## What held

- Ten tenants with all three quotas had 200 starts and 200 erasures accepted during the outage, and as many after the three live nodes were restarted in it. The check did not look up where each ledger was.
- Erasures of takers and throwers were acknowledged during the outage.
- The cases of clerk-reads-later-variables, poll-ignores-tenant-header, named-version-passes-quota and search-spends-other-quota.

## The changed tests

- `delayingNetwork.advance` hides no stall. It now runs due tasks, as the scheduler does with the same kind of command, and the assertions and the limit of ticks are as they were. Without it, at least six seeds stood
  while the erasure's rows were written, and none does since they are gone.
- The changes to `searches_test.go`, `tenants_test.go` and `company_test.go` only add. The catalog's version, which `hidden_changes_test.go` leaves out, is a position.
- This check changed the test with markers. It now expects exactly the three messages and the signal in a backup, and the signal has a marker of its own.

## Leads

- Loops, suspended instances, renewed messages and an erasure during a split were not run, because the code that they were to try is gone.
- The reasons of a batch operation's failures across a split, and quotas across an upgrade.
- A clerk's item for an ended task has the instance's present definition, so it may show a later migration.
- A tenant that is over its stored bytes may be admitted after all live nodes have restarted while its ledger is down, since the last total is only in memory.
