# A repeat acts again across a renaming that an earlier release deployed

**Found by** asking which deployments the [new refusal](../2027-01-10-where-an-input-goes.md) cannot reach.

**How it shows.** Under `a46fcb10`, one call starts an instance and another reaches a wait. Both messages are renamed, and repeats are recognised. After the upgrade, the same repeats start a second instance and reach a second wait.

**Cause.** That release allowed the change, and its `connect` asked for the former versions' writes. This one does not ask, and nobody has accepted repeats.

**Fix.** The switch [waits after such a change](../2027-01-10-old-repeats-run-out.md), and a backup is refused. Both go on only with `--accept-old-repeats`.

**Tests.** `repeat_across_old_renaming.py` and `restore_after_old_renaming.py` in `e2e/testdata/upgrade` try renamings.
`late_repeat_across_old_change.py` and `late_restore_after_old_change.py` try them after the dedup window. Each failed before.
`TestOnlyAChangeThatMovesCallsIsARedirection` has keys, ids, conditions and deletions.
