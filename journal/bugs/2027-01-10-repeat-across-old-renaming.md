# A repeat acts again across a renaming that an earlier release deployed

**Found by** asking which deployments the [new refusal](../2027-01-10-where-an-input-goes.md) cannot reach. It is open.

**How it shows.** Under `a46fcb10`, one call starts an instance and another reaches a wait. Both messages are renamed, and repeats are recognised. After the upgrade, the same repeats start a second instance and reach a second wait.

**Cause.** That release allowed the change, and its `connect` asked for the former versions' writes. This one does not ask, and nobody has accepted repeats.

**Not tried.** Asking again for versions of cluster version 3, until one dedup window after the switch, would bring back the mechanism that was removed.
The switch could instead wait until the last such deployment is a dedup window old. Neither is shown to be impossible.

**Test.** `e2e/testdata/open/upgrade/repeat_across_old_renaming.py`, which is expected to fail. It tries renamings. A changed key or message id is the same by argument.
