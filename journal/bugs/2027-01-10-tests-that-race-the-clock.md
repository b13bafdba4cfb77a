# Three tests depend on the machine's speed

**Found by** an independent check, which read them.

| Test | Cause | Fix |
|---|---|---|
| `TestANoisyTenantIsHeldToItsQuota` | It slept a second for a quota to spread, and demanded 800 starts in 5 s of the wall clock. | It waits until each node has the catalog and each leader has ticked. A flood lasts until the callers have been ahead of the quota for 5 s. The rates, bursts and counts that it demands are the same. |
| `TestAStormOfTimersIsOnTimeBesideCallersThatNeverPause` | It had to start 120,000 instances in 35 s. | If that fails, the set-up begins again with twice the time. The 5 s that it then demands are the product's promise, and stay. |
| The 21 scripts of mended upgrade bugs | They all ran at once, with 90 s each. | They are subtests of `TestUpgradeScripts`, which take their turns like other tests. They claim blocks of ports, so they also run without namespaces. |

Waiting for the catalog alone was not enough. A leader adopts a quota at its next tick, and 1,462 starts passed where 1,416 were allowed.
