# downgraded-holder-lets-switch

This is what is left of [dead-holder-lets-switch](2027-01-09-dead-holder-lets-switch.md), which describes it. `TestAHolderOnTheLastReleaseHoldsAnUpgradeBackWhileItIsDead` in `e2e` is expected to fail.
The other nodes could remember who has held the switch back. That was not tried.
