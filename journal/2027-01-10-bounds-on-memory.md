# Bounds on memory that a connection's account did not give

2027-01-10. Status: it stands.

## The pages of a search

Closing the largest connection bounded nothing while its search read on ([sorted-searches-pass-budget](bugs/2027-01-10-sorted-searches-pass-budget.md)). Only the last of these designs was built.

| design | why, or why not |
|---|---|
| Admit a whole page before every search | The smallest node would run about a dozen searches at once, however small, and each waits 4 s while a shard is down. |
| Refuse large replies while the pool is half full | A client that leaves its replies unread would have all others refused for 30 s. Eviction closes that client instead. |
| Only stop when the connection is closed | The searches that have come furthest are the largest, and would be closed first. |
| Charge the first page when it comes, and admit each further one before it is asked for | A search of one page costs what it did. One that has been admitted keeps its room until it ends. |

On a budget of 512 MiB, 300 clients took a node to 1.7 and 2.1 GB before, and to 391 and 396 MB after.

## Rows that await a follower's checkpoint

The third attempt at [many-heavy-processes](bugs/2027-01-02-many-heavy-processes.md) found that the memory was a follower's, and proposed that followers report their backlog to the leader.
That was not built: one slow disk of three would then have the shard's large writes refused. Instead a follower leaves committed entries in its log until its checkpoint has ended. It still stores and acknowledges them, and it goes on once its leader is silent, so that a full disk cannot keep a shard without one.

Three nodes with one core and a budget of 1,024 MiB had 200 processes that had been light, each with three instances that wrote 2 MB at one instant. The builds ran alternately on a busy machine, and the later one had other fixes too.

| | highest memory, MB | a bystander's latest timer, s | its starts refused, of about 120 |
|---|---|---|---|
| before | 2,042, 1,855 and 1,966 | 8.1, 5.7 and 3.9 | 16, 9 and 3 |
| waiting whatever the leader does | 1,217, 1,300 and 1,226 | 2.9, 4.8 and 4.6 | 4, 5 and 0 |
| as built, run later | 1,099, 1,394, 1,364 and 1,214 | 4.2, 12.7, 6.0 and 4.7 | 4, 0, 10 and 11 |

In the run with 12.7 s, the watching began 15 s later than in the others, so that figure may be the script's. The timers gained nothing that these runs can show.
The threshold is 250% of a checkpoint's size, which is above the 215% at which a leader refuses large writes. So a follower whose disk is as quick as its leader's seldom waits. No other threshold was measured.
