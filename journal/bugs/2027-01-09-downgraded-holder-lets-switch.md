# downgraded-holder-lets-switch

This is what is left of [dead-holder-lets-switch](2027-01-09-dead-holder-lets-switch.md), which describes it. `TestAHolderOnTheLastReleaseHoldsAnUpgradeBackWhileItIsDead` in `e2e` is expected to fail.

**The proof.** 41c8fb7b reads `--max-cluster-version` in one place, `Config.clusterVersion`, to limit the version that it announces. Started by itself, it announces 2 with or without the flag.
So take two histories in which a node runs that release and then dies, one with the flag and one without. The other nodes have received the same in both.
Without the flag, the manual has them switch once the node is declared dead, so that a lost machine cannot stop an upgrade. They therefore switch with the flag too. Only a change to the released program could tell the two apart.

**Remembering does not escape it.** The others could remember that the node announced the flag before it was downgraded. But it may have dropped the flag with the downgrade, which looks the same again, and the holder in the test never announced it.

**Since cluster version 4,** the last release is a46fcb10, which announces the flag, and the test is an ordinary one. The case remains only for an upgrade
that begins at 41c8fb7b, whose released program cannot be changed. `docs/upgrades.md` says to downgrade the holder last.
