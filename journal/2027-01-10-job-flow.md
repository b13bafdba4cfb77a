# Priority, fairness, limits and fenced leases

## The problem

A carrier allows 50 calls a second. The REST connector made up to 802, and left 1,650 incidents for 2,100 parcels. A
worker that paced itself kept the limit, but premium parcels then waited 43 s behind one big customer, and two such
workers made 98 calls a second.

## Where the features meet

This was written before the code.

| With | Priority and fairness key | Limit | Fenced lease | Retry-After |
|---|---|---|---|---|
| a suspension | The job leaves its queue and returns to the same place. Its priority can be changed meanwhile. | A withheld job needs no permit. One that a worker holds still counts as active. | The token stays valid. | The back-off is an ordinary one, and ends after the resumption. |
| a migration | The job keeps both, as it keeps its type. Later jobs use the new model. | It goes by the job's type, which stays. | The token stays valid. | The back-off goes on. |
| a split | The rows go with their instances. Each successor begins its round anew. | The successor that has the type's slot is a new owner. Counts of leases go by slots, so they divide. | The token is in the journal. | Nothing changes. |
| a failover | The order is stored. Only the position in the round is lost. | A new owner grants nothing until all earlier permits are over, and counts the leases anew. Leases that die with a leader no longer count. | The token stays valid until the job is handed out again. | Nothing changes. |
| a restore | The order is stored. | Limits are in the catalog, and come back with it. | Tokens are random, so one from after the backup matches nothing. | Nothing changes. |
| a batch operation | A retry keeps both. A modification creates a new job, which evaluates them again. | Jobs that a batch releases wait for permits like any others. | Giving retries needs no token. | Nothing changes. |
| a tenant | Each tenant's job type is a queue of its own. | A limit belongs to one tenant's type. | Nothing changes. | Nothing changes. |
