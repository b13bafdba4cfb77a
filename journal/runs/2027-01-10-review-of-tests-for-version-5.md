# A review of the tests that changed for cluster version 5

Date: 2027-01-10

The reviewer wrote none of these four commits, and asked of each test whether it is as strict as before. Two were not, and are mended.

| Commit | Test | Verdict |
|---|---|---|
| fb93e7ad | Four tests of large webhooks get 5 minutes for a call instead of 10 s. | **Weaker than it had to be.** Only the race detector makes them slow, but the plain run lost the limit too, so nothing showed that such a call fits in the default. They now get more time only under the detector. Without it, each whole test takes 1 to 2 s on busy cores. |
| 47164c7d | `FuzzEntryIsBounded` became `TestEveryEntryIsBounded`. | As strict. It has the same seeds, 0 to 11 and 24, and the same body. The soak now runs 500 fixed seeds at the full width of 3,000 items, where the fuzzer ran two minutes of new ones at 500. We only read this one. |
| 583448db | The floods of `TestANoisyTenantIsHeldToItsQuota` last until the quota has refused in enough tenths of a second. | **Weaker in one respect.** A quota that seldom refused made the flood run for two minutes, and the test then went on, with an upper bound that had grown with the time. It now requires that the flood reaches its span. The bound is the same rate as before. The floor of 800 starts does not grow with the time, since a slow machine cannot be told from a tight quota. The floods took 5.5, 9.5 and 8.2 s. |
| | That test waits for a timer on each shard, instead of one second. | As strict about the quota. It no longer fails if a new quota takes over a second to reach a shard, which was only its set-up. |
| | The storm of timers begins again with a later due time if the machine is too slow to load it. | As strict. It still needs all 120,000 timers, and the 5 s are unchanged. It no longer fails if loading them takes over 35 s, which was set-up too. We only read this one. |
| | The scripts of mended upgrade bugs became `TestUpgradeScripts`. | Stricter. All 21 still run, with the same 90 s. Each must now also print its verdict, and none needs a network namespace. |
| | Each end-to-end test gets two cores instead of four. | No assertion or limit changed. |
| da47b686 | The fixture `7db3989f-killed` was written again. | Right. We opened both files with the release and with this version. Both programs find 105 instances and none of the burst in the first, and 129 with 12 of the burst and their 12 children in the second. So the first failed for its lack of a case, and hid no loss. |

The reviewer wrote the two repairs, and nobody else has checked them.
