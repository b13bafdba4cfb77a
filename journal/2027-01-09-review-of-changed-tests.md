# A review of tests that were relaxed unreviewed

The audit of `41c8fb7b` listed changes to tests that had had no independent review. Each was read. Where a limit had changed, the old one was tried again on the default seeds.

| Commit | Change | Verdict |
|---|---|---|
| `7cf0c609` | A restored backup may have a correlation that got 404. | The old rule was wrong. A correlation is stored before it is decided, and a restored cluster decides it anew. The new rule asked whether any attempt with a 404 overlapped the backup, which a mere repeat could satisfy. It now asks that the correlation was sent before the backup ended, and had got no 404 before it began. |
| `8509bb6a`, `fbc2fdee` | Calls may take 7 s instead of 5, and 750 ms instead of 500. | Not needed. Both limits are restored, and the longest waits are 2.3 s and 343 ms. |
| `2cbfb1b4` | Beside a stopped disk, only starts that need one shard are timed. | Sound. With the old starts every seed takes about 160 ms, which is the length of the stall. Their second shard may be led from the stopped disk, and the test excludes only the first. Starts that need two shards remain untimed there. |
| `9843bebc` | A node's return may stall a start for 300 ms instead of 100, and a reboot may cause more elections. | Kept, though looser than needed. On three and six nodes, one run of 36 passed 100 ms, with 107. No promise sets a limit. A rebooted replica needs a new term, but nothing bounds those elections now. |
| `aa58756c` | The survivors may lead 10 to 14 of 24 shards, and not only 11 to 13. | Sound. With equal work, the engine's rule stops at 13 or, within its noise, at 14. |
| `edf352e6` | After a slow leader has gone, a start may take 200 ms instead of thrice the usual time. | Kept. The old limit fails one run of six, with 105 ms, and no promise sets it. |
| `ba70ee06` | The simulated operator accepts no loss while a disk is being put back. | Sound. That makes the operator give up less, and changes no rule. |
| `8cf25c83` | The story `triplets` draws no endless throws. | Sound. It compares final states, and those models have none. The scenario `echo` covers them. |

## Tests that failed now and then

None of the five scripts fails any more at the seed that was recorded for it.

| Test | Change | Sweep |
|---|---|---|
| `TestADeploymentOfStartEventsWaitsForAShardThatIsCutOff` | It chooses its keys by their shard, and all 30 must be acknowledged instead of one. | 30 seeds passed. |
| `TestAShardWhoseReplicasAllDifferStopsUntilAnOperatorRemovesOne` | The damaged nodes stay down until earlier digests have drained. | 200 passed. |
| `TestFollowersThatCampaignAtOnceDoNotSplitTheVote` | None. | 600 passed. |
| `TestAPeerThatHearsNobodyDoesNotEndTheWaitForASlowVote` | None. | 300 passed. |
| `TestTheShardsOfANodeThatLeavesAreSharedByTheOthers` | None. **It still fails at rare seeds**, which `make test` does not use. | Of 40 runs of `one-follower-behind`, seeds 13, 15 and 1000000006 failed. |

The last ends with 15 shards on one survivor and 9 on the other. With equal work that is beyond the engine's own threshold, so the test was not loosened.

One lead was only read. A replica that is outvoted by a digest from before a second replica's damage copies its rows from the leader, which may be that second replica. That takes two disks with silent damage at once.
