# Damage that was found at start-up was not counted

**How it showed.** A node started on a damaged log or manifest and repaired it, while `millrace_damaged_files_total` stayed 0.

**Cause.** Only the scrub counted.

**Fix.** A store is counted wherever its damage is found, and a log when it is opened as damaged.

**Test.** `TestDamageThatIsFoundAtStartUpIsCounted` in `internal/testing/sim/read_errors_test.go` fails without the fix. The reproduction now sees the count.

**Cost.** None.

**Review.** An independent review reran the reproduction, and ran the test with 30 timings. Nothing broke.
A third fed the alert a node that finds damage at two starts in a row. Its count is 1 both times, so the second raised nothing. The rule now looks at the node's start time too, and its new test fails without that.
A fourth read that rule, checked that a node registers the collector of its start time, and ran the tests of the rules.
A fifth ran Prometheus beside three real nodes, with the rule's hour shortened to 30 s. The alert fired for a damaged log, table and manifest, and for a damaged log at two starts in a row, where the old rule was silent. It ended in time, and a clean start raised none.
Damage to one of the last records of a manifest is not counted, because the store takes it for a write that a loss of power has torn. The replica caught up from its earlier checkpoint, and had the same digest as a peer. The alert also ends early if the node is restarted within the hour.
Neither breaks a promise: P8 asks that damage is found and repaired, not that it is counted, and the alert has fired by the time that a restart ends it.
